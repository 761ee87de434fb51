# Suspending a silent voter

This takes the place of [the coordinators' proof](restart-beside-a-dead-replica.md), which [is gone](committed-is-final.md).

## The problem

A replica cannot tell that its disk is old, so its start must hear from every voter that can have made a quorum with it. After the loss of a zone, one more restart
therefore stopped the ledger until somebody forced it. The proof needed every coordinator's process, and a lost zone takes coordinators with it.

A model's trials of 0.7.0, in fake time, removed the dead replicas by hand:

| Replicas | Fault | 0.7.0 | No proof | No proof, dead ones removed |
|---|---|---|---|---|
| 3 or 5 | One dead, then a power cut | stops | stops | 0.4 s |
| 3 | One dead, another restarts | 0.5 s | stops | 0.1 s |
| 5 | One dead, two restart | 0.5 s | stops | 0.1 s |
| 5 | Two dead, a third restarts | 0.5 s | stops | 0.4 s |

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Remove the dead voter, or make it a learner | Five less two leaves a quorum of two, so a verdict could be returned from two disks of five. A purge would not wait for a removed one |
| Make it a learner, with a phantom voter in its seat | The quorum keeps its size. But Raft changes voters when an entry is applied, and the rule must bind when it is appended. And a learner cannot campaign, though it may hold the only whole log |
| Have a coordinator decide, as for spares | It needs a coordinator, a look every 5 s, and a second opinion of who is alive |
| **Keep it a Raft voter, and drop its votes and acknowledgements** | Built. Raft's quorums are only ever narrowed, so its own proofs stand |

`consensus/suspension.go` has the rules and the argument. What shaped them:

- **A suspension binds when it is appended.** If it bound when applied, the leader and the suspended voter could commit it and later entries between them. The leader's old disk and the third replica would then go on without those.
- **A reinstatement binds when it is applied, and any log that has it unapplied makes a start wait for all.** The active voters commit it, so one good disk among them always shows it.
- **A suspended voter may lead,** on a quorum of the others' votes. It can have been reinstated and hold entries that no other good disk has, while nobody knows that the reinstatement was committed.
- **Any replica's word keeps a voter active.** Otherwise one cut link to the leader would make the leader's death stop the ledger.
- **A dead process is suspended in 200 ms, and a silent one in [3 s](#three-seconds).** Suspending a dead one costs next to nothing, since its start needs a working majority anyway. One that is only cut off could have stood in at once.

Spares used to take the dead replica's vote by removing it for the hours of the copy, and adding it again if it returned. It now stays suspended until the spare has caught up.

## The price

A suspended voter cannot stand in. If c is suspended, b dies and c returns, then a and c are a majority and must wait for b or a force. No rule can avoid that: if they could go on,
a's old disk and b would later look like a ledger that had lost power while c was dead. 0.7.0 served in that case if c had only been cut off.

A start that finds an uncommitted reinstatement waits for every suspended voter, [even one that it does not name](bugs/restart-during-a-reinstatement.md).

A force gives that guard up for the replicas that it leaves out, so they [must return on empty folders](bugs/given-up-replica-beside-an-old-disk.md).

Open challenges still expire when most replicas restart at once. Within the fault model they need not. But the replica that kept running cannot tell that the others committed nothing without it and were then all put back,
and the end of the epoch is what prevents a second verdict then.

## Wrong guesses

| Guess | What showed it wrong | Fix |
|---|---|---|
| A hung disk shows in an answer, as a log that is ahead of what is written | 5 of some 3,000 seeds of the zone simulation. The disk hung on a write with no entries, and was then sent none | The replica says that it has stalled |
| A suspension can be a change of members like any other | 13 tests of forces. A force refuses a log from before the last change, which every suspended survivor has. A client also knew a second founding by its first membership | Both look past suspensions |
| No learner should get a vote that raises the quorum beside a dead voter | The test that replaces every replica adds first and removes second, as an operator may | Only a spare waits |
| The round hears whoever leads | A tester, which was a model, scripted a loss that no seed had found. A suspended leader is not asked, so it kept an earlier run's acknowledgement and committed on it | Nobody helps a suspended voter until it has dropped the same runs |
| A voter that answers can commit | The same tester restarted one voter while another was still refilling. The suspension could not commit, and bound the leader until that one had caught up | The leader suspends only while the rest keep up |
| A promotion is harmless beside a suspended voter | A testers' script restarts a voter just as a learner has caught up. The promotion stayed in the leader's log, so the start waited for the dead voter | The leader promotes only while a quorum keeps up |
| A voter that the leader sees can commit a promotion or a reinstatement | A second tester, also a model, let one of them fall between a voter's first answer and the end of its recovery, and the other into a refill. A start then waited for the dead voter | Both wait until a quorum keeps up |
| A run that recovers later has a later generation | The second tester scripted a loss with two of five suspended. A run recovered on a suspended leader's word, unknown to one active voter. The next, on an old disk and a clock that was behind, took an earlier generation, so that leader never dropped the first | No run recovers on a suspended leader's word |
| A start can see in its view whether the leader is suspended | A third tester, also a model, scripted the same loss with the suspension in the leader's log, and committed only after the first run had recovered | The leader's answer says whether it is suspended |
| A suspended leader is reinstated within a second, or should step down | The second tester gave it the only whole log, and a voter that needed a snapshot. Each new term voided the snapshot, so the ledger never resumed | It leads while a quorum answers its heartbeats |
| The index of the last change of members is never stale | The same tester: a leader whose log had lost one suspended nobody | It follows the log |

## Three losses, one cause

**A suspended leader could commit though no round had heard it.** The fixes in the table above only helped the news of a restart to reach it. They are gone:
[such a leader now commits nothing](suspended-leader.md).

## Three seconds

A silent voter was first suspended after 4 s. A tester's script (a model's) cuts the power of the leader's machine, and restarts another replica 4 s later. The ledger then waited for the dead one, in 5 runs of 5.
The script was written for nodes that are enrolled and never run, but those had no part in it. In the run that was traced, the restart came about 4.1 s after the loss, and the log had no suspension.
The silence counts from the last replica's word that it has seen the voter, which is given for 0.3 s, and then the rest must pass their trial. So 4 s were about 4.4.

| Option | Outcome |
|---|---|
| Count from the sighting, and not from the word of it | Not built. It saves 0.3 s, which leaves no slack at 4 s, and an answer would have to carry ages |
| Take the coordinators' silence in the same zone for death | Not built. It is a second detector |
| **3 s** | Built. No rule of safety uses the time |

It only moves the limit: a restart within about 3.4 s of the loss still waits. The cost is that a voter which is cut off for between 3.4 and 4.4 s is now suspended, and so cannot stand in for another that dies before it is back.
A disk that finishes no write for that long is suspended too.

The script then held unchanged in 4 runs of 4, and so did its control. Checks paused for at most 1.2 s. Each random simulation played 400 fresh seeds from 700000, or its usual share of them, and none failed.

## Results

`.ci/zone` on real processes, from a start to the next verdict, with about 0.4 s of the script's own check. These are single runs on a machine that was heavily loaded by other work. The lost zone was silent, and had the leader and a coordinator.

| Lost with the zone | Replicas | One more restarts | All that are left restart |
|---|---|---|---|
| No verifier | 3 | 1.2 s | 2.7 and 3.1 s |
| One of five verifiers | 3 | 2.3 to 2.8 s, once 4.1 s | 3.8 to 4.0 s |
| One of five verifiers | 5 | 2.1 s | 3.8 s |

So the aim of 3 s after a power cut was missed when a verifier was dead too. [A later entry](resuming.md) traces the waits, removes one, and supersedes these times.

At fd569c64, before the third tester's fix, every random simulation played 4,480 more seeds from 20000, or half as many where it plays half by default. The aim was 10,000, which would take about an hour of 32 cores.

| Seed | Result | In 0.7.0 too |
|---|---|---|
| 20027, 22668 | [Forces in a row stop the ledger](bugs/forces-in-a-row-stop-the-ledger.md) | Yes |
| 22522 | No service for 3 s after a power cut, with five replicas | No such simulation |
| 22898 | [Nobody is elected](bugs/no-leader-after-operations-with-suspensions.md) | No such simulation |
| 24881, in a batch that was cut short | [Another entry is applied](bugs/two-damaged-disks-of-a-replaced-ledger.md), in a replaced ledger with two bad disks of three | Yes |

Two batches of 40 also had too few suspensions for the simulation's own count.

`bad-night --scale 0.05` paused for 0.67 and 0.59 s at its two restarts beside a lost zone, and kept every promise.

The zone simulation and the random faults each played 10,000 seeds with three replicas, and with five. Those with spares, twins, snapshots, forces and coordinators played 250 to 500 each, for want of time.
None lost an entry. Three seeds of the zone simulation with five replicas miss a time limit, and are not fixed:

| Seed | Misses | Cause |
|---|---|---|
| 4477 | Service in 3 s after a power cut | The replicas leapt to different terms. Each leap counts as a failed election and doubles the wait, and two candidates then split the vote twice |
| 8200 | The same | [The same](bugs/split-vote-after-a-leap.md), with one split vote |
| 5621 | A suspension in 5 s | The disks [hung while idle](bugs/idle-hung-disk-suspended-late.md), and had no write to fail for 0.6 s |
