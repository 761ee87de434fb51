# Durable witnesses of the ledger

Up to 0.4.0 only memory could show that the ledger had gone back: coordinators' marks, verifiers' copies of them, and replicas' knowledge of each other's runs.
A rollback is usually followed by a restart of everything, so testers found six ways past them. [docs/ledger.md](../docs/ledger.md#rollback) has what was built.

## A replica's note

| Option | Why not |
|---|---|
| Note the log's end every 300 ms | Misses the last verdicts, which a snapshot just before a crash loses |
| Sync the note beside the log | After a power cut the note can be ahead of a good log, so it must lag by one write, and misses that write |
| Refuse any folder that is behind its note | One old disk would need an operator, where it now catches up |
| **Sync the note after the log, and count who is behind** | Built. A second sync before each acknowledgement |

The ledger stops if a majority have acknowledged an entry that no log has, or if any replica has applied one. Two details came from reasoning about false alarms:

- A new leader can make a log end at an earlier term. So the note is lowered before such a write.
- Two followers can hold an entry that their leader has yet to write. If they are put back, the leader's log is whole, though their notes are ahead of it.
  So a leader announces no commit beyond its own disk, and a leader that has lost nothing speaks for its term.

The note also has the term. Without it, one seed in 300 elected two leaders in one term, after three of five had forgotten an election and no entry.

The note can be old too, so it never shortens a recovery.

## A coordinator that was absent

Its own marks say nothing of what others were given meanwhile, and a healed cut can bring the ledger back before any witness.

| Option | Result |
|---|---|
| Wait for one verifier, as at a start | That verifier may have been on the same side of the cut. Not built. |
| Go by the verifiers' latest beats | After a pause those are old, and come before the notes. Not built. |
| Wait for a fixed time | Costs that time after every outage, and serves a cut that heals in steps. Not built. |
| **Ask all other coordinators and call all verifiers, and go on when either set has answered** | Built. It costs a few round trips. If some of each are silent, it takes one verifier and 2 s |

## What a force and a restore keep

| Option | Result |
|---|---|
| Return a verdict once a majority has synced its commit | One more round trip, and a lone survivor may still be outside that majority. Not built. |
| Commit what a majority holds in its own term, at every start | The simulation found stale reads in 6 of 280 seeds: a follower applied what its live leader had yet to count |
| **The same, only in a force** | Built |
| Take any mark of the log's last term for proof of the whole log | A rollback can use a term twice. Not built. |
| **The same, if the log has that coordinator's first mark of the term** | Built |
| Write the coordinator's mark before the verdict leaves, and sync it later | Passes a test that kills processes, and fails in a power cut |
| **Sync it first** | Built. Requests share a sync |

## A coordinator that is only off

A force waited 3 s for marks, and did not ask whose were missing. A tester (a model) had it set aside a returned verdict whose mark was on a disk that was switched off.

| Option | Result |
|---|---|
| Take the verdict back when the mark turns up | It was returned with a number and a chain that the log has left behind, so it would be signed differently. Not built |
| Accept the force, and let it wait | The command would succeed before it has a result. Not built |
| Refuse whenever a coordinator is silent | A lost site takes a replica and a coordinator, so operators would learn to give the flag unread. Not built |
| **Refuse only while verdicts would be set aside, and name those that were not heard** | Built. A backup records them, so `restore` can refuse too |

A coordinator counts as heard only with marks of its own, and once the replica has applied what they confirm. The simulation checks both claims at every mark and force.
In 800 runs it found that the count of doubtful verdicts read entries that were not yet written.

## A disk that cannot keep marks

Up to 0.5.1 (8cff8e7d) a coordinator whose sync failed or took 2 s logged that, and returned verdicts anyway. A force then set them aside though it had heard every coordinator.
And a disk at 400 ms was worse than a dead one, since its coordinator stayed ready.

| Option | Result |
|---|---|
| Keep the mark with a peer or a verifier instead | A force would need every node's word, and not only the coordinators'. Not built |
| Step aside whenever the disk is slow | Slow disks at all coordinators would stop all checks. Not built |
| **Return nothing without its mark. If the disk is only slow, step aside while a peer is ready and quicker** | Built. With syncs of 400 ms at one of two, no check is slow or refused from 3 s on, and p99 is 15 ms |
| A repeat waits for the mark of its own reply, as before | That mark never stands still, so with syncs of 1.8 s no repeat could end within its caller's 1.5 s |
| **A repeat waits for nothing if a kept save of that tenant has a number as high** | Built. With 1.8 s at both, the longest gap between verdicts is 1.8 s |

Pages of the audit log wait for their marks too. Changes to the catalog that the coordinator's own process makes do not: a force applies those even if they are unconfirmed.
The file is read back by name before each write, since a deleted one still takes writes.

## Folders that do not last

A node whose credentials were copied in at each start lost its notes, and a verifier on a read-only folder only logged that. `status` passed both.

| Option | Result |
|---|---|
| Complain if a node that has run before finds no notes | Misses a copy that was made after a first run. Not built |
| Count starts in the folder, and compare with the catalog | Two snapshots of one run have one count, so bringing back the newer disks would raise the alarm. Not built |
| Compare in coordinators' memory | They restart with the rest. Not built |
| **Keep in the catalog a digest of what each node found, which no two starts may share** | Built. One write to the catalog for each start |

The first start on a lasting disk is still from the old copy, so the alarm ends at the second. A verifier reports failed writes with its check-ins, and goes on measuring, since its marks are only a second line.

## What cannot be had

Each case is two runs that leave the same state on every node that can be asked, so no rule can be right in both.

- **Every disk of every node is put back.** The cluster really was in that state once, and had to serve then. Only a client's kept verdict shows the loss.
- **Two resumed copies of one memory.** Both are in the same state and draw the same numbers, so each sends what the other would.
- **A stranded entry, and a rollback that nobody notices.** One replica of three has a verdict that the other two lack. Either it was returned, and the other machine that had it was put back.
  Or it was not, the other two returned another for that challenge, and both their machines were put back with every witness. The first needs only one fault, so the entry is kept,
  and in the second the challenge then has two verdicts. Ending the epoch stops any second verdict that is not already in a log.
- **A lone survivor's last entries, with no mark left.** The survivor has an entry and has not heard that it is committed. Either its leader returned that verdict, or the survivor was cut off and the others
  returned another for the same challenge. Only the disks that are lost differ, so a restore that signed the entry could give a second verdict. To rule the state out, a verdict would have to wait until
  every replica that may hold it has synced its commit, and then one frozen follower would stop all saves. So the verdict is set aside, where its tenant can still read it.
- **A clean restart beside a dead replica.** The stopping replica could tell its leader its last term, and the leader vouch for it. But suppose that the leader is then cut off,
  the other two are forced and return verdicts, one dies, and the other's machine is put back to its clean stop. The leader and that machine hold just what they would after a plain restart.
  With five replicas it takes no force. So the ledger still waits, and a force now keeps all that both survivors have.

## A machine from when it was the only voter

It was tried on a cluster that had grown from one replica to three. In reach of its peers, the machine catches up. Cut off from them, it leads alone and serves nobody: coordinators stay with the real leader,
and one that can reach no other refuses it, by its own marks or, if its machine was put back too, by the verifiers'. When the cut heals it is shut out, and the rest go on. No verdict was lost or denied.

## The simulation's excuses

It excused second verdicts in a replaced ledger whenever a replica replayed its log. It now asks there too that half of that entry's voters have lost their disks.
After a force it looked for a replica that was wrongly shut out only when an operator came to it, and now looks at every step. Both pass.

The outside check excused an early expiry from the moment that most replicas were dead together. It now does so only once the last of a majority has started again, and not if the ledger has served since they died.

## Mixed losses on a cluster

Each case ran on the real programs. Unless it says otherwise, all coordinators' and verifiers' marks were deleted first, so that only the replicas could notice.

| Case | Result |
|---|---|
| An emptied replica restarts with a fifth of the log, and a second is emptied. Also with both notes deleted | They wait for the third, and then stop as a lost majority |
| One is emptied and one rolled back, beside a third that is behind | They stop as a lost majority |
| The same, with both notes put back too, and the marks kept | They stop as rolled back |
| The same, with no mark left anywhere | The old log is served. Every node that knew has been put back, which [cannot be noticed](#what-cannot-be-had) |
| The last write and its seal are zeroed, or a bit of it is flipped, on one of its two holders | Nothing is served until the other returns, and then all is |
| The same on both holders, or zeros on a sole replica | The ledger stops |

| Kind of fault | Where it is played |
|---|---|
| A repair that could fork the log | `ALostHeaderIsNeverRepairedWithAnotherEntry` and `ATornWriteIsNeverRepairedWithAnotherEntry` in `disklog`, and the outside check's `damage` |
| A rollback of most replicas | `TestRandomRollbacks`, and the outside check's `rollback` and `newcomer` |
| A replica's copy | `TestRandomTwins`, and the outside check's `twin` |
| A folder that is deleted while its replica runs | The outside check's `deleted` |
| A force or a restore beside a survivor | `TestRandomOperations`, and the outside check's `survivor` and three `tail` drills |
