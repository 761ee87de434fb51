# A committed entry is final

Release 0.8.0 deletes [the coordinators' proof](binding-proof.md), with its promises, barriers, tickets and fences. It supersedes that entry and [the one before it](restart-beside-a-dead-replica.md).

## The problem

The proof let a bare majority restart beside an absent replica, on every coordinator's word that it had returned nothing more. It was the only thing that gave up committed entries with no operator.
Backups, restores, forces and the archive all assume that a committed entry stays. Each had to learn to doubt one, and a reviewer (a model) traced eight known bugs to that.
The proof also needed every coordinator's process, so it failed when it was most needed: after a data centre was lost.

## The proof also lost a returned entry

The twins' simulation failed at seeds 1413 and 2762, which its usual 40 seeds never reached. Both have one cause. In seed 1413, with terms counted from the first leader's:

1. The two copies of a replica win proofs in turn, on the two sides of a partition. Each side's leader writes entries, and none is committed yet.
2. One side elects a leader in term 6145. With its own first entry it commits entry 92, of term 4097. A coordinator returns that, and its mark is (4097, 92).
3. The other side's best log ends at (5121, 108), and lacks entry 92 of term 4097. Its proof compares that end with the mark, term first, and finds no coordinator ahead.
4. That side serves, and the returned entry is gone.

This is figure 8 of the Raft paper: an entry can be committed in a later term than its own, and a log that ends in a term between the two need not have it. An election's comparison is sound only because its voters overlap the majority that committed, and they hold the later entry too. A mark has no such company.

The simulated leader answers a request from an earlier term of its own. The product's drops such requests, and answers reads only after a command of its new term. So it may never have given out such a mark. We did not settle that.

Nothing of it is left. A recovery compares the logs of voters that overlap every majority. The one other place that compares a log's end with a mark is a force's winner that has no order (`awaitedByWinner`). It does not count a coordinator as heard if a mark is past the confirmed entries, in a term that the log has reached, and matches no entry (`speaksForTail`).

**Wrong guess.** That the fence had a hole, since the test is of twins. The twins only made the leaders alternate. We did not try to get the same loss from old disks alone.

## Options

| Option | Result |
|---|---|
| Give a mark the term in which it was committed | Should end the simulation's loss, and ends none of the eight bugs. Not built |
| Have a proof end the epoch | It can still keep a stranded verdict while the absent replica holds another. Rejected on paper |
| Switch the proof off | A model's trial of 0.7.0: a committed verdict kept `seq` 2, where the proof gave its challenge a second with `seq` 3. Five simulations of 300 seeds lost nothing. Thirty tests expected a proof |
| **Delete it** | Chosen |

## The cost

When most replicas stop at once, the ledger waits for every voter or a force, and open challenges expire. If a replica dies in a power cut there is no sound way round that: the rest look just as they would if one had been put back.

In return a coordinator's start commits nothing, a coordinator no longer calls the leader ten times a second, and a force needs no coordinator unless verdicts are in doubt.

## A guard that the fence gave

A tester's script copies two replicas of three, and moves a coordinator from the copies to the originals. It had held, because that coordinator carried the fence across. With the proof deleted, both sides returned verdicts.

| Option | Result |
|---|---|
| Accept it, since most replicas run twice | It is outside the fault model, but the coordinator can tell |
| Refuse a leader once most voters have announced a later term | A power cut can take a term that was announced and not yet synced. The coordinator would then refuse a sound ledger. Not built |
| Refuse runs that were followed by others which reached a later term | Built first, and the script still failed. We had guessed that its copies recover before the coordinator moves. Only a proof had let them |
| **Refuse while most voters are runs that were followed by others** | Chosen. A process that has ended never comes back, so no fault in the model sets it off. It needs cluster version 4, for a number in each announcement |

## Beside release 0.7.0

| Its nodes | Need | So |
|---|---|---|
| A coordinator | A list in the log that names its process | The leader writes that list when the coordinator checks in |
| A leader | A check-in with a mark past the last change of members, before the next | A coordinator checks in until the upgrade is finished |
| A worker | That a ledger which lacks its mark does not stop | Replicas still take its mark as tentative |
| A replica that is forced | A coordinator of that release | The command says to start the replicas with the new program |

The lists that a new leader writes have a member with no process, and a new coordinator checks in with none. Replicas of 0.7.0 give no proof by such a list. So they cannot overlook a node that does not keep the proof's rules.
While the leader and every coordinator are of 0.7.0, its replicas still go on by proofs.

On real processes under load, with three replicas and two coordinators, seven mixes of the two releases were played, and then the way back. In each, every node restarted under each release's leader, most and all replicas restarted together, coordinators and a replica restarted beside a dead replica, and an old disk started beside one. Members changed in three of the mixes.
Every coordinator served within 2.5 s whenever all voters answered. All 5,683 returned verdicts were in the log, once each. That was one run.

A list that was only in the reply, and not in the log, would have been less code. But the log's own list would then have gone stale, and a proof could have overlooked a coordinator that was enrolled meanwhile.

What 0.7.0 stored needs little. Its lists are ordinary entries of the catalog, and its tickets are only high terms. A restore still sets aside what a backup's `doubted_after` names, and a replica still drops a view that its log has gone on without. `ledger-promises` is no longer read.
