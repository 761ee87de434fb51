# The earlier testers' scripts, before 0.8.0

A tester (a model) ran 111 scripts on real processes at cbc0e83d, once each, up to 16 at a time on eight cores of a busy machine. The bucket's bound on late uploads was set to 5 s.
**94 held unchanged, 12 held once adapted, and 5 broke.** Four of those five broke in 0.7.0 too. The fifth is a new loss.

| Folder | Scripts | Held unchanged | Held once adapted | Broke |
|---|---|---|---|---|
| `quorum` | 14 | 13 | 1 | |
| `marks` | 19 | 14 | 2 | 3 |
| `backups` | 12 | 12 | | |
| `servers` | 10 | 7 | 3 | |
| `cobalt` | 17 | 16 | 1 | |
| `libraries` | 13 | 8 | 5 | |
| `timing` | 22 | 20 | | 2 |
| `year`, the four on borders, the dashboard and `status` | 4 | 4 | | |

The ledger changed meanwhile. `marks` and `quorum`, but for the two long scripts on spares, ran again at 80dc19c8, with the adapted copies, and `backups` at 3a4eded8, with the same results.
Two adapted scripts of `libraries` ran only at 80dc19c8. So did a second run of `libraries/java-client-collapses`, which broke on crowded cores and then held on four with no other script beside it.

The controls of the four in `year`, `servers/home-again` and `libraries/sign-out-clears-travel` held at 3a4eded8. That of `year/slow-alert-at-70-ms` first refused a busy machine.
Not run: other controls but the one below, the scripts' other modes, `marks/held-*.py`, and every other folder.

## Broke

| Script | Shows |
|---|---|
| `marks/replaced-history-resumes-after-restore` | **A loss and a wrong answer, new since 0.7.0.** See below |
| `marks/k4-stranded-entry`, `number-used-twice` | Two verdicts for one challenge or one `seq`, as in 0.7.0. [Outside the fault model](bugs/k4-stranded-entry.md) |
| `timing/extract-lacks-verdicts` | [A limit](bugs/extract-lacks-verdicts.md), as in 0.7.0 |
| `timing/slow-with-the-coordinators` | A limit, as in 0.7.0. Nobody outside was CONFIRMED |

Unchanged, the first only fails its set-up, since a restored ledger now waits for a majority. That hid the loss. The copy removes the two other replicas after the restore.
The survivor had been cut off for 5 s, so those two had suspended it. Started again on their own disks and still cut off, they serve an audit log without the restored ledger's verdicts, in 3 runs of 3.
In a fourth they returned a verdict, which was in no audit log once the cut had healed. A token of the other side got `challenge_expired`, and no second verdict.

The script holds on 0.7.0, with no cut at their return, and if the survivor was not yet suspended. It is [open](bugs/given-up-replica-beside-an-old-disk.md), and the runbook now says to keep such machines off.

## Adapted

| Scripts | Why | Change |
|---|---|---|
| `quorum/force-on-a-minority-strikes-later`, `marks/five-force-on-a-minority` | Their set-ups fail: a majority that stops at once waits for every voter | The replica that refused the force goes off only after all have served. That is easier to pass, since it has then heard the others |
| `marks/torn-write-taken-for-damage` | It breaks with an outage that the changelog admits: the majority is lost, and only the suspended replica returns. The torn write is not reported as damage | The dead replica returns too. So it checks for loss, and no longer that two resume |
| `libraries/feed-least-age-after-restore`, `feed-second-restore` | Their set-ups fail: a restored ledger waits for a majority | They remove the other replicas after the restore |
| `libraries/session-passes-after-recheck`, `session-queue-unbounded`, `sign-out-clears-travel` | A session needs a store or "none" | Node's sessions share a store. Go's and Java's have none |
| `servers/near-verifiers-lose-udp`, `cut-off-coordinator-blames-servers` | They demand excused slots, a promise that is withdrawn | They check the statement against the audit log |
| `servers/gap-at-start-of-period` | It gives `--from` twice | Once |
| `cobalt/long-list-repeated` | Its set-up does not repeat a change that gets retry-later | It does |

The last four copies are by the author of the new statements. The tester ran them, and did not run the originals of the last seven.

## Random faults

`quorum/nemesis.py` found no contradiction in four runs of up to four minutes, with 17,530 verdicts. A fifth ended early by a mistake in the tester's wrapper.

| Commit | Replicas | Faults | Verdicts | Stalls |
|---|---|---|---|---|
| cbc0e83d | 3 | Kills, cuts, lost disks, power cuts | 2,883 | 7 |
| cbc0e83d | 5 | The same, and changes of members | 3,515 | 7 |
| cbc0e83d | 3 | A force, failing disks, clocks, rollbacks | 6,106 | 1 |
| 80dc19c8 | 3 | Changes of members, forces, lost disks | 5,026 | 3 |

In 17 stalls another replica stopped before an absent one was suspended, which the changelog admits. Each ended when the absent one returned or with a force.

The other is **an outage of one replica, which 0.7.0 has too**. If the catalog's file in `rows` is deleted under load, the replica reopens its folder about every 0.7 s and takes no part, through a restart.
The manual says that damaged rows are replaced at the next pack. A script repeated it twice on each release. Checks went on. [It has since been fixed](bugs/deleted-rows-stop-a-replica.md).

`nemesis/checker` ran three times for 150 s. Its rule V12 now wants rule 5, in place of 4, for exactly the verdicts with a device or travel.

| Commit | Replicas | Archive | Challenges | Result |
|---|---|---|---|---|
| cbc0e83d | 3 | None | 6,660 | Held |
| cbc0e83d | 5 | Failing | 5,912 | No loss or wrong answer. One power cut of the ledger had no verdict within 10 s. The bucket was answering late, and a restart waits for it |
| 80dc19c8 | 5 | Sound | 5,884 | Held. It noted a stop after a restart 1.4 s into a cut, which the changelog admits |

Each run's last `status` failed, for a node that the checker had put back twice.

**The [backup's gap](bugs/backup-gap-under-faults.md) needs no fault of the bucket.** In the third run three epochs began in 42 s, and for 110 s the leaders put only early pieces.
`backup fetch` ended at entry 938 while the log passed 4,155. It then healed. The loss of every replica in that time would have cost far more than 2 s of verdicts. One run of 0.7.0 had such a gap too.

## After the speed work

Each ran once, unchanged unless said, with builds from 106be088 to 8142cb9c. The first batch had seven scripts and other work on three cores, and was stopped when its set-ups began to starve.

| Folder | Result |
|---|---|
| `backups` | 12 held. One first failed its set-up, and held on a second run |
| `marks`, `quorum` | 27 held, one of them after a failed set-up. The other six did as at cbc0e83d: two limits outside the fault model, and four that need adapting. **The adapted copies were not run** |
| `servers`, `cobalt` | [23 held, and the other four once adapted](customers-second-reading.md) |
| `field` | All 11 held, with real cgroups |
| `year` | Seven of eight held. `long-list-delays-return` failed its set-up on the starved cores. There, two other modes broke and a third failed its set-up, with waits of over a second before any fault. **They must be run again on free cores** |

Not run: `timing`, `libraries`, the random faults, and most controls.
