# A proof that binds

**Superseded:** release 0.8.0 deleted the proof, so that [a committed entry is final](committed-is-final.md).

Release 0.6.0 let a majority [restart beside an absent replica](restart-beside-a-dead-replica.md) on the coordinators' word. Its model had no copies of running machines, no forces and no changes of members, and testers (models) broke it with each.
Those faults went into the seeded simulation first, where all failed on the old rules. The model got copies and forces after the fix, and finds the same faults in the old design. It has changes of members too, but only their smallest search has been run to its end.

## What was wrong, and the rule now

| The old proof assumed | The rule now |
|---|---|
| A replica's earlier run has ended, so any later commit is safe | A promise leaves a fence: the generations of the runs that it vouches for. The barrier comes down only through a leader that has taken it up, and no replica gets a later term or entry before it has too |
| A coordinator's disk says what it has returned | The log lists processes, and only the listed process can promise |
| A coordinator that is off the list returns nothing | It can serve a later history, whose list begins afresh. So every enrolled coordinator stays listed |
| What a replica has applied stays committed | A replica forgets a change of members that a proof gave up, and does not wait for a peer that a proof has shut out |
| One verifier shows that the ledger is current | A starting coordinator needs half of them, and one that promises needs more than half |

## Options

| Option | Result |
|---|---|
| Remove the proof, and wait as 0.5.1 did | Simplest, but any restart beside a dead replica stops all checks. Kept for cluster version 2, whose messages cannot carry a fence |
| Refuse terms before the ticket | The old side can reach a later term too. Not built |
| Have only the leader take the fence | Its follower can then elect the earlier run, and both sides have the coordinator's mark. Not enough |
| Have a majority know the fence | Built first. The model showed that the copy counts in that majority, while its original votes in another |
| Let a restarted process promise, if the kernel's boot id is the same | That shows that the earlier process has ended, but not that its folder is current. Not built |
| Have every new process be vouched for by a running one | Sound without verifiers. But beside a dead replica, a reboot of the only coordinator would stop all checks. Not built |
| Drop silent coordinators, and have a new history reach most verifiers first | A recovery must be able to serve before its verifiers are back. Not built |

## What was searched

With a replica that runs twice, the model is safe in 31 million states of three replicas and three entries, and in 200,000 walks on three replicas and 50,000 on five. With a force that a coordinator has served, it is safe in 200,000 walks.
Three of its first counter-examples were its own gaps: it did not know that check-ins and promises carry the fence.

## Cost

Beside an absent replica, a restart of another now waits for that replica or a force in these cases, where 0.6.0 went on:

- after a power cut, or any restart of a coordinator while the ledger is stopped;
- while an enrolled coordinator is dead, however long it has been;
- while half of the verifiers are out of a coordinator's reach;
- until the upgrade to cluster version 3 is finished.

Each of the first two looks, to every node that runs, just like a fault that lost verdicts: see [the open bug](bugs/restart-needs-running-coordinators.md).
Each start of a coordinator writes one more entry. In return, a coordinator that was away serves at once, even beside a dead replica.

## What is left

The verifiers' part is not in the model. It [no longer depends on the age of their marks](bugs/verifiers-change-sides.md), but is not exact: if a replica and a coordinator both run twice, both sides can return verdicts
if the coordinator's copy takes another coordinator for its witness just before a partition parts them, or if the verifiers restart as they change sides.
A coordinator whose disk is lost just after its promise is like such a copy.

A ledger that `recover` makes can have new coordinators, which the old ledger's proof does not ask. A force [must reach a coordinator first](bugs/unserved-force-beside-a-proof.md).

## Wrong guesses

- That the simulation had found a loss beside changes of members. Two of three disks had been lost, since its bound did not count a spare's.
- That a replica which a proof has shut out needs only an operator. If others restart meanwhile, they waited for it for ever. The simulation found that.

## The model's search was narrowed

Its one exhaustive case of a twin with a restart now takes a recovery in one step, and so tries fewer orders. A second reader (a model) ran the earlier form, which passed 16 GB with no counter-example and did not end.
