# What a recovery may keep

## The problem

In 0.2.0, a force and a restore both committed the end of the surviving log under its old epoch and numbers. If that log was a deposed
leader's, replicas that were now gone had given the same challenges other verdicts. Both also lost erasures that a replica's list still had.
`internal/ledger/recovery_test.go` plays these with real replicas, and fails on 0.2.0.

The earlier fix caused the first. It saw that a survivor learns of a commit late, and so took its whole log for committed. The simulation could not
object: it let each new history begin from whatever the winner's log held. It now remembers what each history has applied at each index, on any replica.

## Where the end of the log is cut

| Option | Fault or cost |
|---|---|
| The new history's first entry says how many before it are void | A replica that is catching up applies those before it sees that entry |
| The force truncates each replica that it is sent to | A returner's longer log wins the next election, and commits its end after all |
| The command picks the best log and has that replica write the first entry | If it dies first, the others are stuck in a new state. Two forces at once need agreement |
| **Whoever wins an election for a later history than its log's spends that term on rewriting the end** | Built. Raft's own rules make the term unique and replace the others' ends. It costs one more election, and only if there is something to set aside |

A restore calls the same function, and the store applies the result by the everyday path.

## What confirms an entry

A running coordinator's mark does, if the log holds that very entry. Coordinators now tell leaderless replicas their marks, and the replica commits. So a backup
needs no new file, and a force no new argument. A mark beyond the log's end in the same term would prove the log in plain Raft, but rolled-back disks use terms again.
So a survivor that was behind has its last few entries set aside.

My first version set aside a verdict that lay just before damage, since only the damaged frame's header showed its commit. A start now reads that header.

## What becomes of the rest

| Option | Fault or cost |
|---|---|
| A file beside the log | One copy, and no erasure reaches it |
| Verdicts of a shadow tenant | They would be one lookup away from being signed, and each erasure would need a twin |
| **Entries of the catalog** | Built. Nothing that signs reads them, and they are copied, backed up and purged like the rest |

Every unconfirmed change to the catalog applies, and not only revocations. The ledger cannot tell which changes take something away, and each was asked for and
answered with success or an unknown result. They keep their old revisions, which later ones' conditions name.

## Erasures

Passing the lists to the force alone would miss a replica that returns later. So the rule is the leader's: it answers no coordinator while its own list has
what the log lacks. A force pools the lists first, and a follower passes its own on. Having each new leader ask its peers would have put a timeout into every failover.

A restore cannot ask stopped replicas, and the old runbook gave it one list of three. It now refuses without each voter's. It cannot tell that a copy is old.

## Two seeds

| Seed | Cause | Fix |
|---|---|---|
| 6231 | After damage a replica started with less applied, from before two forces. A late message from the leader of the first made it take itself for replaced | It also consults the history that it has noted |
| 1829 | A ledger was forced while only its founder held any entry. The founder lost its disk and founded again, and the others, in the force's term, ignored it for good | No force until more than the first entry is known to be committed |

Each has a scripted test, since any change to the simulation gives a seed another run. The new check leaves out what a replaced ledger applies, but only once
half of its disks have gone back or been emptied. Until 0.4.0 one was enough: see [the second reading](promises-0.4.0.md#the-simulations-excuses). The simulation limits lost disks only in the new one, and in four runs of about 20,000 the old one lost a majority and went on, as any rolled-back ledger can.

One older check was wrong too, in seed 4947. It took a replica for a member of the new history because its log ended in an uncommitted entry of that, though it had
applied what the force lost. It now excuses a replica that applied an entry of an earlier history which the ledger lacks.

## A third seed

Seed 202592, one run of 20,000, lost a committed entry. Raft changes its voters when it applies the change, so a sole voter committed alone what followed a promotion
in its log. That entry was then damaged. With two voters a replica takes the other to hold all that is committed, so it gave its copy up, and nothing stopped.
A restore grows from one voter in just this way. Such a voter now proposes nothing, and does not campaign, until it has applied the change. Then 36,000 runs, from seed 200000, passed.

## Real replicas, at random

The simulation models a backup, and has no lists of erasures and no bucket. `TestRandomDisasters` plays seeded saves, erasures, packing, backups and
stranded leaders on real replicas with an archive, and follows a runbook twice. Its first 24 seeds found two things.

- The runbook's first step, a backup from the survivor, waited and failed if the backup was ahead of that replica. It now keeps what it has.
- Packs that only the lost history made stay in the bucket, with verdicts that were erased since. They may be the only copy of returned verdicts, so the operator deletes them.

## A new leader's first append

A new leader used to feed Raft a forged refusal for each voter whose log was shorter, to save the round trip in which Raft learns that. In the simulation, with round
trips of 50 to 100 ms, this was the time from a leader's death to the next commit, over 300 seeds:

| Replicas | The leader's last packets | With it: mean, median, p90 | Without |
|---|---|---|---|
| 3 | Arrive | 951, 1,150, 1,425 ms | 950, 1,150, 1,425 ms |
| 3 | Are lost | 767, 675, 1,375 ms | 808, 775, 1,375 ms |
| 5 | Arrive | 685, 600, 725 ms | 685, 600, 725 ms |
| 5 | Are lost | 770, 675, 1,375 ms | 798, 675, 1,375 ms |

It gained 4 to 5% of the mean in one case, and nothing at the tail. That did not seem worth a forged message, and it is removed. It is in e697b9d.
