# The earlier testers' scripts, before 0.8.0

A tester (a model) who wrote none of the product ran all 356 scripts on real processes at **2fd0fb76**, the release candidate, once each.
**299 held unchanged, 44 held once adapted, 12 broke, and one failed its set-up.** None showed a loss or a wrong answer that was not already known.
Two commits of the product came later, and [only some scripts ran on those](#after-the-candidate).

Data was in memory, and the bucket's bound on late uploads was 5 s. Each script of `gray`, `stress`, `limits`, `networks` and `year` had four cores to itself.
The others ran up to 14 at a time on ten cores, and the 238 lightest under `nice` beside the full CI.

| Folder | Held unchanged | Held once adapted | Broke | Set-up failed | Not run |
|---|---|---|---|---|---|
| `access` 3, `backups` 12, `claims` 9, `field` 11, `hosts` 5, `ledger` 9, `limits` 4, `oncall` 10, `public` 14, `reports` 3, `sportsbook` 4, `upgrade` 3, `verdict` 7, `year` 8 | All | | | | |
| `answers` | 9 | 4 | | | |
| `clients` | 10 | 2 | | | |
| `cobalt` | 16 | 1 | | | |
| `faults` | 8 | 3 | | | |
| `gray` | 11 | | 2 | | |
| `history` | 8 | 1 | | | |
| `keys` | 22 | 1 | | | |
| `libraries` | 8 | 5 | | | |
| `marks` | 12 | 3 | 3 | 1 | Six `held-*.py` |
| `migrate` | | 3 | | | |
| `nemesis` | 3 | | 1 | | `checker`, but for one script's use |
| `networks` | 7 | 4 | | | |
| `operator` | 10 | 3 | | | |
| `quorum` | 13 | 1 | | | |
| `record` | 18 | 2 | 1 | | `checker` |
| `recover` | 5 | 5 | | | |
| `scale` | 1 | 3 | 1 | | |
| `servers` | 7 | 3 | | | |
| `stress` | 9 | | 2 | | |
| `timing` | 20 | | 2 | | |

All 19 controls of `year` and `field` held. So did `year/planned-nodes-count-as-dead` with `MODE=replica` and `MODE=coordinator`, and the second also with a pause of 8 s for 4.
No other control or mode ran. Where a script has an adapted copy, only that ran on the candidate.

## Broke

| Script | Cause | In 0.7.0 |
|---|---|---|
| `stress/capacity-falls` | **[A queue stays](bugs/capacity-falls.md#a-queue-that-stays-in-080)** for the whole minute. It broke in two more runs, and had held at 70d00142 | It broke by an election, but its queue went |
| `stress/route-grows` | **[2,608 asks were refused](bugs/route-grows.md)** in 3 s. Before the partial fix, five runs refused 4,500 to 28,000 | Held twice |
| `gray/replicas-slow-disks` | **6.1% of a light load was refused,** where 5% may be. Three more runs refused 10.5, 4.4 and 5.2%, and 70d00142 0.2%. [Open again](bugs/slow-disks-refuse-a-light-load.md) | Held, with 0.5% |
| `marks/replaced-history-resumes-after-restore`, adapted | **[A loss and a wrong answer](bugs/given-up-replica-beside-an-old-disk.md),** if the replicas that a restore gave up start again, cut off | Holds |
| `gray/majority-restart-expires`, adapted, and `nemesis/restart-of-most-expires` | Open challenges expire when most replicas restart, a cost that the changelog admits | The second held. The first was not run |
| `marks/k4-stranded-entry`, `number-used-twice` | Two verdicts for one challenge or one `seq`, [outside the fault model](bugs/k4-stranded-entry.md) | The same |
| `timing/extract-lacks-verdicts` | [A limit](bugs/extract-lacks-verdicts.md) | The same |
| `timing/slow-with-the-coordinators` | A limit. Nobody outside was CONFIRMED | The same |
| `record/resubmission-after-new-signing-key` | Intended | The same |
| `scale/4-tenants-times-packs` | 1,584 bytes a pack for a limit of 1,000, over ten packs. The snapshot's size swings by more than that: over 41 packs it grew by 320 bytes a pack | 600 over 42 packs |

For the two rows of `marks`, the two of `timing` and that of `record`, 0.7.0's results are from earlier runs.

`marks/l3-csv-across-a-restore` failed its set-up, since the export ended while the script was looking at its file. It held in a second run, and in both earlier passes.

## Random faults

`quorum/nemesis.py` ran unchanged, for up to four minutes. Its checker found no contradiction.

| Replicas | Seed | Faults | Verdicts | Stalls |
|---|---|---|---|---|
| 3 | 811 | Kills, cuts, power cuts, lost disks, changes of members | 5,029 | 5 |
| 5 | 812 | The same | 6,721 | 5 |
| 3 | 813 | Forces, failing disks, clocks, blackouts, rollbacks | 387 | **1, for good** |
| 5 | 814 | The same | 6,747 | 2 |
| 3 | 815 | The same without rollbacks | 4,667 | 2 |
| 3 | 816 | Rollbacks | 1,719 | 0 |

Seed 813 found that [newer disks are taken for old ones](bugs/newer-disks-taken-for-old.md). The script still exits with 0 then, though its checker could not read the log.
In every other stall the ledger waited for an absent replica that was not yet suspended, which the changelog admits.

## After the candidate

332154e2 changed the window's ceiling, and 8afc556c the client's list of a fleet. At 2c9bdd06, which has both, 85 scripts ran once more: all of `gray`, `stress`, `ledger`, `record`, `marks` and `quorum`, but two long ones on spares.
**77 held, and the eight that broke had all broken on the candidate.** `stress/capacity-falls` had 17 slow seconds, `stress/route-grows` refused 654 asks, and `gray/replicas-slow-disks` refused 10.9%.

`nemesis.py` found no contradiction there in 3,018 verdicts with three replicas and 3,985 with five, under the faults of seed 811. In each of its nine stalls the ledger waited for an absent replica.

## What was adapted

"Easier" marks a copy that checks less than its original. Nobody but the tester has read them.

| Scripts | Why | Change |
|---|---|---|
| The 12 [of the earlier runs](#adapted), and `marks/replaced-history-resumes-after-restore` | As there | Made again. Those of `quorum` and `marks` but the last, and two of `servers`, are easier. `torn-write-taken-for-damage` also fails if the replica logs damage |
| `record/set-aside-by-restore`, `set-aside-with-running-coordinators`, `answers/restore-brings-border-back` | A restored ledger waits for a majority | They replace the other replicas |
| `answers/clocks-put-right-once` | Silence is no longer an incident | It wants seven of nine intervals signed as silent |
| `answers/sealing-key-misses-slots` | No slot is excused, and one that the period's end cuts short is missed | Each server may miss two, and have no incident. Easier: the slot that a revocation costs now passes |
| `recover/clocks-behind-expire` | Checks are now refused under those clocks | A refusal that names clocks passes. Easier |
| `recover/take-archive-does-nothing` | A purge waits for `take-archive` after a restart of all, and a rolled-back ledger serves nothing | It repeats erasures that get retry-later, takes the archive after the restart, rolls back the credentials too, and adds `--accept-loss --from-rollback` |
| `operator/stray-packs-livelock`, `stray-versions`, `recover/take-archive-of-another-cluster`, `set-aside-never-expires`, `answers/force-without-coordinator` | A command refuses, and names a flag or a coordinator | They do as it says |
| `marks/k9-replaced-history-resumes` | [The force is often refused](bugs/force-refused-for-an-awaited-replica.md) | It then hides l3 from the operator, and forces again |
| `gray/majority-restart-expires` | Its checker took the jump of `seq` for 311 wrong verdicts | Numbers must rise, and may jump once. It then found none wrong |
| `history/moved-archive-context-search` | 32,000 verdicts now make seven packs, and an index needs eight | 44,000 |
| `migrate`, `faults/going-back`, `statement-gap` | A node refuses a cluster from before 0.7.0 | They begin at 0.7.0. Easier, since their bugs were in conversions from earlier releases |
| `migrate/large-progress-before-finish` | [Its enrolment times out](bugs/new-label-sorts-all-labels.md), in 0.7.0 too | 32,000 servers for 48,000, in shorter lists. Easier |
| `networks/canary` | The node now exits with a plain line that names the step | It reads that line too |
| `networks/coordinator-dns`, `ipv4-first`, `prover-dns` | Their verifiers are one metro | They are 26 km apart, with an `error_km` of 23. Easier |
| `recover/expiry-cut-short`, `set-aside-never-expires`, `faults/flipped-list-live` | A leap of the wall clocks expires nothing | The monotonic clocks move too |
| `operator/moved-archive` | It wants `status` to pass before the last packs are copied | It does not. Easier |
| `keys/known-renewed-certificate` | The coordinators remember the revocation | Their credentials go back too |
| `clients/token-spellings`, `interrupted-export-loses-its-end` | Python's gate is a class, and new lines wait in a second file | They use those |
| `scale` 1 to 3 | Their bucket has no conditional puts, and they drop the bound on late uploads | Both are added |

## The first pass

Every script, or its copy, ran at 70d00142 first, so that it could be adapted. 106 of the ledger's ran again at cac6aa10.
That found the refusals of `route-grows`, the refused force and the slow enrolment. `stress/five-rush` broke in one run of three, and in both on 0.7.0.
`nemesis.py` found no contradiction in 4,251 verdicts with three replicas and 4,473 with five.

At 70d00142 the lead developer (a model) also ran `year`, 8 of 8, and all 19 controls of `year` and `field`. `timing` held 20 of 22, and `libraries` 8 of 13, with five failed set-ups.
The other modes of `year` held, but for `planned-nodes-count-as-dead` with `MODE=coordinator`, which broke 4 times of 4, with its control. It restarts a replica 4 s after another has died, and a suspension then took about 4.4 s.
It held there with 8 s, and its control held on 0.7.0. A replica is now suspended after 3 s.

## Earlier runs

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

### Broke then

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

### Adapted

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

### Random faults then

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

### After the speed work

Each ran once, unchanged unless said, with builds from 106be088 to 8142cb9c. The first batch had seven scripts and other work on three cores, and was stopped when its set-ups began to starve.

| Folder | Result |
|---|---|
| `backups` | 12 held. One first failed its set-up, and held on a second run |
| `marks`, `quorum` | 27 held, one of them after a failed set-up. The other six did as at cbc0e83d: two limits outside the fault model, and four that need adapting. **The adapted copies were not run** |
| `servers`, `cobalt` | [23 held, and the other four once adapted](customers-second-reading.md) |
| `field` | All 11 held, with real cgroups |
| `year` | Seven of eight held. `long-list-delays-return` failed its set-up on the starved cores. There, two other modes broke and a third failed its set-up, with waits of over a second before any fault. **They must be run again on free cores** |

Not run: `timing`, `libraries`, the random faults, and most controls.
