# Where the time goes

## The question

`herd` asks for 100,000 whole checks a second, which is twenty times what one machine can play. Before the speed work of 0.8.0: where does a check's time go at that rate, and which machines are full?
[The last run](herd.md) needed 98 machines and did not measure them. By its costs, the smallest cluster that can answer has 87, with 8 cores each.

    regionlab split herd --hosts hosts.txt --coordinators 18 --real-zones --seconds 34 --out parts

That is the leap and 12 s of the peak, with no fault. 722f764a, which serves checks as 0.7.0 does, ran **once**, with profiles on: 20 machines for the load, 44 for 400 verifiers, 18 coordinators and 5 replicas.
The zones were really 10, 11 and 19 ms apart. The machines are virtual, their traffic goes through tunnels that use their cores, and a hop adds at least 2 ms. Every answer was checked, and no cheater passed.

## The first table

**67,197 of 100,190 checks a second got a verdict, 372,809 in a million were missed, and 73% of the provable that got a verdict were confirmed.**

| At the peak | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Typical wait, ms | 792 | About 39 | 22 of flight on the map, 7 for the roll call, and 10 to the nearest other zone. One quiet machine gives `three-sites` 34 |
| Slowest 1%, ms | No verdict | About 87 | That quiet machine's p99, half of which is flight |
| Coordinators, µs a check | 993 | 115 | [Signatures, the judge and system calls, in full batches](coordinator-turns.md) |
| Replicas | 117 | 40 | [A full leader's 11.5, and 7 for each follower](ledger-at-100000.md) |
| Verifiers | 1,136 | 370, or 160 | 5.3 exchanges of [70 µs, or 30 if the judge checks the answers](small-verifiers.md) |
| The lab: load, delay lines, proxies | 1,297, 1,469, 481 | | Not the product's, but on the same machines |

| Phase, ms | Half done | 90% | 99% | The last |
|---|---|---|---|---|
| Asking | 80 | 449 | 7,744 | 13,309 |
| Of that, the lab's generator was late | 0.3 | 16 | 2,264 | 4,403 |
| Measuring, over flight time | 119 | 403 | 1,312 | 3,449 |
| Of that, in the lab | 36 | 280 | 1,200 | 3,343 |
| Of that, in the verifier that reported last | 52 | 138 | 249 | 968 |
| Submitting | 199 | 722 | 2,608 | 10,089 |
| Of that, until judged; the roll call; saving | 43; 14; 53 | | Over the last bucket; 179; 220 | |
| Of saving, the commit; the sync | 23; 2.3 | | 88; 21 | |

| Machines, mean % of their cores | User | Kernel | Taken by the host | Idle for the disk | Idle | Of user and kernel, not ours (tunnels) | Mbit/s out |
|---|---|---|---|---|---|---|---|
| Load | 24 | 26 | 20, up to 59 | 0 | 31 | 15 | 179 |
| Verifiers, with their delay lines | 36 | 40 | 11 | 0 | 12 | 11 | 38 |
| Coordinators, with their proxies | 40 | 30 | 10, up to 40 | 1 | 19 | 18 | 192 |
| The leader | 27 | 34 | 2 | 5 | 32 | 19 | 900 |
| Followers | 8 | 20 | 17, up to 52 | 5 | 51 | 9 | 6 to 419 |

| Verdicts, mean ms | Wait | Generator late | Asking | Flight | Lab | Verifier | Prover | Submitting |
|---|---|---|---|---|---|---|---|---|
| The middle fifth | 538 | 2 | 123 | 25 | 70 | 73 | 16 | 230 |
| The slowest 1% | 10,648 | 1,680 | 6,547 | 19 | 364 | 41 | 15 | 1,984 |

**Why the last were last.** They had the same work, and a slower machine. Hosts took 41 and 59% of two load machines, and 32 and 40% of two coordinators'. Only a starved generator is seconds late, and its lateness is in the slowest checks.
Checks were not counted by machine, so their 6.5 s of asking is not split between those generators and those coordinators. A third of all checks had no verdict: 250,381 asks were told that the ledger was full, 131,253 that
the tenant had too many open challenges, 85,441 that verifiers were full, and 41,771 that the coordinator was.

## What it says

**Machines were busy, and mostly not with the work itself.** Cores in use, as the rate rose in the same run:

| Verdicts a second | Coordinators | Verifiers | Replicas | The lab |
|---|---|---|---|---|
| 6,800 | 23 | 29 | 4.0 | 75 |
| 24,800 | 39 | 54 | 5.7 | 144 |
| 44,700 | 53 | 67 | 6.6 | 192 |
| 67,200 | 67 | 76 | 7.9 | 218 |

1. Ten times the checks cost three times the CPU. The rest is waking up for a few packets, and it grows with the number of machines. So serve in turns, and use fewer and fuller machines. The guess that more machines would leave room was wrong.
2. Coordinators spent 30% of their time on asks, and 14% in assembling picks. The driver, whose verifiers are never full, shows 7% for picking and aiming. When verifiers lag, `Memory.Avoiding` and `pickWithRoom` add work just when there is none to spare.
3. The leader spent 31% of its time reading its store: looking up repeated submissions, entries for marks, and verdicts for readers. That too grows with the queue.
4. The ledger called itself full at second 17, at 45,000 a second, and verdicts fell to 14,000. At the peak a commit took 23 ms and the leader was a third idle. So admission probably took queues at the coordinators for the ledger's.
5. The lab used more cores than the product, and its delay lines were 3.1 ms late at p99, which is why few were confirmed. It must be cheaper before the next table. Reading the audit log afterwards took 106 s, at 14,000 verdicts a second.

## The second table

Where does the time go after turns, the chain, the new admission, carrying and clients that spread? fdbb1e65 ran **once**, with the same command on 87 other machines. So the two tables do not time the code.

**61,439 of 100,190 checks a second got a verdict, and 315,056 in a million were missed.** Of the provable that got a verdict, 89% were confirmed. No cheater passed, but **the run broke a promise**: [one metro counted as two](bugs/suburb-keeps-its-neighbours-name.md), since fixed.

| At the peak | First table | Second | Limit, as above |
|---|---|---|---|
| Typical wait, ms | 792 | 1,104 | About 39 |
| The same at 45,000 a second, before the leap | 244 to 924, and then refusals | 118 to 146 | |
| Slowest 1% | No verdict | No verdict | About 87 |
| Coordinators, µs a check | 993 | 814 | 115 |
| Their cores at 45,000 a second | 53 | 38 | 5 |
| Replicas, µs a check | 117 | 112 | 40 |
| Verifiers | 1,136 | 1,058 | 370, or 160 |
| The lab: load, delay lines, proxies | 1,297, 1,469, 481 | 1,249, 1,490, 495 | |

| Phase, ms | Half done | 90% | 99% | The last |
|---|---|---|---|---|
| Asking | 24 | 129 | 15,968 | 24,535 |
| Of that, the lab's generator was late | 0.2 | 5 | 3,920 | 5,243 |
| Measuring, over flight time | 48 | 234 | 860 | 3,317 |
| Of that, in the lab | 9 | 165 | 808 | 3,257 |
| Of that, in the verifier that reported last | 25 | 85 | 177 | 701 |
| Submitting | 112 | 1,724 | 4,832 | 20,311 |
| Of that, until judged; the roll call; saving | 9; 20; 52 | | 350; 125; over the last bucket | |
| Of saving, the commit; the sync | 22; 2.4 | | 511; 11 | |

| Machines, mean % of their cores | User | Kernel | Taken by the host | Idle for the disk | Idle | Of user and kernel, not ours (tunnels) | Mbit/s out |
|---|---|---|---|---|---|---|---|
| Load | 20 | 26 | 13, up to 63 | 0 | 41 | 16 | 169 |
| Verifiers, with their delay lines | 33 | 38 | 7, up to 43 | 0 | 23 | 12 | 36 |
| Coordinators, with their proxies | 28 | 30 | 11, up to 50 | 1 | 30 | 18 | 176 |
| The busiest replica | 19 | 30 | 2 | 4 | 46 | 18 | 601 |
| The others | 8 | 20 | 3 | 4 | 65 | 11 | 60 to 548 |

| Verdicts, mean ms | Wait | Generator late | Asking | Flight | Lab | Verifier | Prover | Submitting |
|---|---|---|---|---|---|---|---|---|
| The middle fifth | 260 | 1 | 30 | 23 | 20 | 57 | 8 | 122 |
| The slowest 1% | 21,528 | 1,973 | 15,550 | 18 | 537 | 5 | 1 | 3,445 |

**Why the last were last:** a slower machine. One load machine's host took 63% of it, and it sent a tenth of what the others did. Its share of the checks, a twentieth, is probably the tail, which began before the leap. The lab does not move a starved generator's load.

## What stands in the way

1. **The ledger is the first limit now, and it is waiting, not computing.** 366,488 of 426,850 refusals named it. A commit's p99 rose from 88 to 511 ms, while its machines were half idle and their hosts took under 6%. Its own driver [saves 100,000 on worse machines](ledger-on-machines.md).
   The difference was not traced then. [Later](slow-commits.md) the driver showed such commits too. In the whole lab each hop of the chain passes a proxy, real records are larger, a fifth had carried answers, and there are 18 coordinators.
2. **The lab** still uses more cores than the product, and one starved load machine alone misses far more than 100 in a million.
3. **Coordinators** take 50 cores at 61,000 a second, where the target allows about 30 at 100,000. Eighteen of them are too many: a full one costs 259 µs a check.

## The third question

Does the whole herd hold, through its zone's loss and return, now that the lab is cheaper, no proxy stands before a replica and admission rides out jitter? [Half of it](lab-lines.md#the-second-question) found coordinators full at 8,000 a second each.
Only the whole run has the leap, the ledger and the busiest verifiers at their real size. It has 21 coordinators, so that 14 are left in the cut, on 61 machines with seven spares.

## The third table

29b16a4b ran **once.** The gauge's median was 1,632, and hosts took 15% of it on average. This run had the zone's cut, which the first two lacked, so the tables do not time the code. It took 66 core-hours, and the cluster was given back.

**43,377 of 99,990 checks a second got a verdict, and 547,602 in a million were missed.** All four promises held, and no cheater passed. Every check that got a challenge got a verdict, but some after 25 s.

| Seconds | Due | Verdicts a second | Submitting at p50, ms | What happened |
|---|---|---|---|---|
| 10 to 20 | 45,000 | 43,000 | 91 to 113 | Under 1% were refused. The p99 rose from 1.1 to 3.4 s, probably at starved stations |
| 21 to 33 | 100,000 | 41,000, rising to 81,000 | 385, then 100 to 200 | The lead moved. Admission cut, and climbed slowly beside an idle ledger |
| 35 to 47 | 100,000 | 0 to 38,000 | 5,168, then 80 | The zone was cut off. Saves paused for 2.7 s, and admission cut again |
| 48 to 55 | 100,000 | 47,000, rising to 87,000 | 90 to 346 | The zone was back |
| 57 to 60 | 100,000 | 31,000, then 8,000 | 9,664 | A collapse, with 150,000 in flight |

| At the peak | Second table | Third | Limit |
|---|---|---|---|
| Machines | 87 | 61 | |
| Cores of coordinators, replicas and verifiers | 50, 7, 65 | 50, 7, 55 | 12, 4, 16 to 37, at 100,000 a second |
| Cores of the lab: load, lines, proxies | 77, 92, 30 | 27, 43, 12 | |
| Commit at p50 and p99, ms | 22, 511 | 36, 837 | 10 |
| Refusals that named the ledger | 86% | 80% | |

| Verdicts, mean ms | Wait | Generator late | Asking | Flight | Lab | Verifier | Prover | Submitting |
|---|---|---|---|---|---|---|---|---|
| The middle fifth | 367 | 5 | 46 | 23 | 53 | 49 | 22 | 169 |
| The slowest 1% | 23,240 | 10 | 137 | 18 | 972 | 50 | 107 | 21,946 |

**Why the last were last:** they were admitted just before the collapse. The generator is no longer in the tail.

### What stands in the way

1. **The first limit is the product's control of overload, and no resource.** Replicas were over half idle, and the median coordinator 42%. The ledger's driver [misses 6,000 to 47,000](ledger-on-machines.md#eighth-set-in-turn-with-070-again) through the same fault, so it lacks something of the whole, such as 21 callers that stall, or clients that repeat and hedge.
2. **Starved stations.** Hosts took 52 and 57% of two, and the lab's queue was 1.4 s at p99. Over 1% were missed before the leap, so this draw could not have shown 100 in a million.
3. **Coordinators** take 50 cores with 21 of them. The [driver's 316 µs](coordinator-roofline.md) would give 32.

## The fourth question

Does the herd hold now that a budget climbs when its queue does not come, and a backlog of saves is no longer repeated? If not, what do the budgets, the windows and the followers do in each second?
The last collapse showed only in the whole run, so this one has the same 61 machines and seven spares, and `--metrics`.

899d2b1c ran **once,** with profiles on. The gauge's median was 1,978, and hosts took 10% of it. That is a better draw than the third, so the gain is not all the code's. The cluster took at most 84 core-hours.

**94,994 of 99,990 checks a second got a verdict, and 50,478 in a million were missed.** Nothing collapsed, all four promises held, and no cheater passed. 81.8% of the provable were confirmed, on 64 cores of coordinators and replicas.

| Seconds | First saves a second | Commit, mean ms | Missed | What the metrics showed |
|---|---|---|---|---|
| 11 to 21 | 45,000 | 14 to 18 | 65 | No limit but on verifiers |
| 22 to 29 | 75,000 to 114,000 | 18 to 278 | 129,000 | The leap. Followers took turns to lag, and what each sent swung threefold, as when the chain is rearranged. The leader was 40 to 55% idle. Admission limited the ledger until second 29, and repeats reached 24,000 a second |
| 30 to 35 | About 100,000 | 28 to 41 | 34,000 | Full verifiers |
| 36 to 47 | 70,000, 120,000, then 100,000 | 29 to 66 | 24,000 | The zone was cut off. Saves paused for 0.4 s, and no caller was told that the ledger was full |
| 48 to 56 | About 100,000 | 30 to 39 | 18,000 | The zone was back. Its replicas closed half of their gap, and then no more |
| 57 to 60 | 68,000 to 115,000 | 46 to 220 | 23,000 | A host took half of one of the three replicas that were up to date |

Full verifiers caused 118,636 refusals, the ledger 60,074 and one subject's limit 3,210. The 28 stations were 5 to 24% idle, but for one, so the largest part was the lab's size.

## The fifth question

What does the release miss when the stations have room? The herd and `many-tenants` get 38 stations, and a machine for the regulator: 72 machines and six spares.

## The fourth table

2fd0fb76, the release's candidate, ran **once,** with profiles on. The gauge's median was 1,591, a fifth under the last run's. Hosts took 9% at the peak, and up to 37% of one machine.

**83,678 of 99,990 checks a second got a verdict, and 244,923 in a million were missed.** All four promises held, and no cheater passed. 70.3% of the provable were confirmed.

**That is five times the misses of 899d2b1c, so the guess that more stations would mend most of them was wrong.** Every role cost 40 to 65% more for each verdict, the lab too, which points to the machines. But the two builds were not run in turn, so a regression is not ruled out.
The lead had also moved to Ashburn at second 14, so this run's cut did not take the leader.

| At the peak | Third table | 899d2b1c | 2fd0fb76 | Limit, counted as in the first table |
|---|---|---|---|---|
| Verdicts a second | 43,377 | 94,994 | 83,678 | 100,000 |
| Typical wait, ms | No verdict | 244 | 538 | About 39 |
| Slowest 1% | No verdict | No verdict | No verdict | About 87 |
| Coordinators, µs a check | 1,147 | 585 | 827 | 115, or [180 with the levers that are allowed](coordinator-roofline.md#what-stands-in-the-way) |
| Replicas | 161 | 89 | 137 | 40 |
| Verifiers | 1,264 | 786 | 1,128 | 370, or 160 |
| The lab: load, delay lines, proxies | 620, 980, 284 | 305, 620, 141 | 500, 901, 197 | |
| Cores of coordinators and replicas | 57 | 64 | 81 | 16. The mark is 40 |

The rest is of 2fd0fb76, with 899d2b1c's in brackets.

| Phase, ms | Half done | 90% | 99% | The last |
|---|---|---|---|---|
| Asking | 63 (22) | 3,352 (47) | 24,000 (125) | 43,888 (823) |
| Of that, the lab's generator was late | 1.9 (0.9) | 160 (2.8) | 2,888 (26) | 4,108 (146) |
| Measuring, over flight time | 90 (49) | 307 (154) | 1,064 (362) | 3,470 (2,242) |
| Of that, in the lab | 39 (11) | 215 (53) | 942 (166) | 3,354 (2,121) |
| Of that, in the verifier that reported last | 31 (25) | 97 (96) | 193 (204) | 1,000 (1,256) |
| Submitting | 266 (121) | 1,784 (397) | 14,496 (860) | 44,256 (2,924) |
| In coordinators: the ask; until judged; the roll call; saving | 16; 15; 29; 121 | | 324; 177; 204; 864 | |
| Of saving, the commit; the sync | 81; 6.8 (36; 3.5) | | 332; 53 (356; 20) | |

| Machines, mean % of their cores | User | Kernel | Taken by the host | Idle for the disk | Idle | Of user and kernel, not ours (tunnels) | Mbit/s out |
|---|---|---|---|---|---|---|---|
| Load | 36 | 24 | 15, up to 28 | 0 | 24 | 14 | 332 |
| Verifiers, with their delay lines | 32 | 41 | 9, up to 33 | 0 | 17 | 10 | 45 |
| Coordinators, with their proxies | 35 | 24 | 7, up to 37 | 1 | 32 | 15 | 197 |
| The leader | 30 | 35 | 0 | 3 | 31 | 22 | 721 |
| All replicas | 17 | 27 | 4, up to 8 | 3 | 49 | 15 | 495 |

| Verdicts, mean ms | Wait | Generator late | Asking | Flight | Lab | Verifier | Prover | Submitting |
|---|---|---|---|---|---|---|---|---|
| The middle fifth | 497 | 6 | 73 | 21 | 57 | 50 | 8 | 282 |
| The slowest 1% | 36,358 | 2,276 | 21,392 | 19 | 308 | 34 | 6 | 12,323 |

**Why the last were last:** probably a slower machine. They spent 34 s in asking and submitting, where coordinators' own stages add up to under 2 s at p99, and their generator was seconds late.
Hosts took 20 to 28% of four load machines, and one load process grew to 6.9 GB. Checks are not counted by machine, so this is an inference.
Of 1,111,257 misses about 715,000 were late verdicts. The ledger caused 270,758 refusals, verifiers 98,435, coordinators 34,643 and a subject's limit 441.

### Many tenants

`many-tenants` ran **once** after it, on the same machines. **33,214 checks a second got a verdict, and 705,390 in a million were missed.** 9.2% of the honest checks that got a challenge never got a verdict. All four promises held.
The regulator got each of its 230,351 verdicts once and in order, but did not keep up: 5.9 s after the saving at p50, and 88 s at p99.

- **The first limit at the peak was the lab's load machines.** They were 14 to 22% idle, and the generator was 20 s late at p90, while each of the coordinators' stages took under 0.5 s at p99.
  Each plays all 200 backends against 21 coordinators. Clients' calls took 25% of their profile and TLS handshakes 8%, and a verdict cost three times the herd's.
- **The product did not do well either.** At 45,000 a second, before the leap, commits rose to 291 ms and 30,000 checks were missed in one second. 1.8 million asks were told that the ledger was full, beside replicas that were 23 to 59% idle.
  From 7 s after the load had ended, with 235,000 to 330,000 checks waiting, first saves were 4,000 to 10,000 a second for at least 8 s, commits took 230 to 400 ms, and the lead had just moved three times. That run was not traced. With 200 tenants the driver later [stayed slow because duplicates filled the applier](slow-commits.md#the-second-cause-a-duplicate-costs-more-than-a-first-save), which is the likely cause.
- The coordinators' metrics and profiles of this run are lost. They were too large to fetch at once, and their machines were given back before that was seen.
- [At 0.18 of the rate](peak-on-machines.md#for-080-a-thousand-verifiers-the-faults-and-many-tenants) an earlier build missed 8 in a million. Nothing between the two rates has run.

### What stands in the way

| Mark | What stands in the way, and the measurement | Designs that were built and run |
|---|---|---|
| The herd misses at most 100 | **The ledger's commits slow down at 70,000 to 100,000 a second, with no machine full.** In both runs the leap took them from about 20 to over 200 ms, with syncs under 15 ms and the leader at least a quarter idle. Its profile is flat: system calls take 27 to 29%, and looking up earlier verdicts 11 to 15%. Followers take turns to lag. Later trials with the driver [traced two causes](slow-commits.md): one connection carries only just the load, and duplicates fill the applier | [The chain](chain.md), [larger writes and moving the slow hop](lagging-followers.md), [keeping the chain still](no-spare.md), [a climbing budget](bugs/limit-outlasts-the-leap.md), [a longer queue](hopeful-aim.md), [sending only saves that have a caller](bugs/collapse-after-a-zone-returns.md) |
| | **Verifiers refuse 1,000 to 10,000 a second** through most of the peak. Their machines were 15 to 17% idle on average, on 28 stations and on 38 slower ones, and the lab's lines use nearly as much as they do | [Carried answers](small-verifiers.md), [slack](verifier-slack.md), [cheaper lines](lab-lines.md) |
| | **The scenario's busiest bettor** asks hundreds of times a second, and [a subject's limit](../docs/limits.md) refused 3,210 and 441 asks. The mark allows 453 misses in all | None. The workload and the limit were left as they are |
| | **Replicas that return do not catch up at this rate.** After 13 s they had closed half of their gap in one run, and a quarter to two fifths in the other. Until then one slow machine holds up every save | [The ledger on machines](ledger-on-machines.md), [no follower to spare](no-spare.md) |
| 40 cores | Coordinators take 56 to 69. Their profile is flat: deciding 30%, issuing 20, system calls 9 and signing 7. Fewer and fuller ones help, which is the layout's gain: in 899d2b1c's cut all took 43 cores for 100,000 a second, with 14 serving, and 52 once the other seven were back | [Turns](coordinator-turns.md), [the levers that are left](coordinator-roofline.md), [spreading by region](spreading-checks.md) |
| `many-tenants` misses at most 100, and the feed keeps up | The lab's clients, and then what is listed above | [Cheaper clients and a quicker feed](backends-side.md), [fair shares](counted-queue.md). None was made for many tenants |

No role is within twice its limit. The next run needs faster machines, twice as many for the load, and 899d2b1c in turn with the release.

## The fifth table

The question was what the whole lab misses now that [the ledger alone](ledger-marks-0.9.0.md) can carry the herd. A model ran `herd` and `many-tenants` once each, on two builds before 0.9.0. With the ledger's own runs, that took about 450 core-hours.
No run broke a promise, and every honest challenge got a verdict. **All four miss the mark of 100 in a million, and the second pair was worse than the first.**
The pairs had different machines, so they do not time the code. 0.8.0 was not run in turn: its figures are the fourth table's. The second build had [a change to the window](ledger-marks-0.9.0.md#what-failed) that was later reverted.

| | First `herd` | Second `herd` | First `many-tenants` | Second `many-tenants` |
|---|---|---|---|---|
| Build | ff8fd7e9 with the first slack, on the chain | About b79040e8, with branches | As the first | As the second |
| Machines; coordinators; stations | 81; 21; 38 | 95; 27; 46 | 81; 21; 38 | 95; 27; 46 |
| Verdicts a second | 99,778 | 99,523 | 88,288 | 88,760 |
| **Missed in a million** | **949** | **3,991** | **107,215** | **143,355** |
| Typical wait, and the slowest 1%, ms | 181, 574 | 172, 638 | 261, no verdict | 403, no verdict |
| Provable confirmed, % | 92.9 | 93.7 | 83.9 | 82.2 |
| Refusals for the ledger; coordinators; verifiers; a subject | 0; 0; 3,837; 0 | 16,559; 0; 520; 1,089 | 90,116; 331,811; 422; 0 | 296,774; 117,197; 1,242; 419 |
| The pause at the cut, ms | 243 | 230 | 166 | 537 |
| Coordinators, µs a check | 579 | 599 | 810 | 937 |
| Cores of coordinators and replicas | 67 | 69 | 81 | 94 |
| Hosts took of a role's machines on average, and of the worst one, % | 2 to 7, 31 | 6 to 7, 37 | 2 to 8, 33 | 6 to 11, 36 |
| The regulator's feed at p50 and p99, s | | | 2.9, 33 | 13, 41 |

The rest is of the second `herd`.

| At the peak | Measured | Limit, and how it is counted |
|---|---|---|
| Typical wait, ms | 172 | About 39: 22 of flight, 7 for the roll call and 10 to the nearest other zone. An attested commit adds 10 |
| Slowest 1%, ms | 638 | About 87: one quiet machine's p99, half of which is flight |
| Coordinators, µs a check | 599 | 115: signatures, the judge and system calls, in full batches |
| Replicas | 94 | 40: a full leader's 11.5, and 7 for each follower |
| Verifiers | 1,025 | 370: 5.3 exchanges of 70 µs, or 160 if the judge checks the answers |
| The lab: load, delay lines, proxies | 547, 644, 196 | |

| Phase, ms | Half done | 90% | 99% | The last |
|---|---|---|---|---|
| The whole wait | 172 | 257 | 638 | No verdict |
| Asking | 15 | 27 | 55 | 459 |
| Of that, the lab's generator was late | 0.9 | 1.6 | 6.2 | 104 |
| Measuring, over flight time | 24 | 56 | 112 | 1,413 |
| Of that, in the lab | 11 | 28 | 64 | 317 |
| Of that, in the verifier that reported last | 11 | 32 | 71 | 308 |
| Submitting | 108 | 160 | 448 | 966 |
| In coordinators: the ask; until judged; the roll call; saving | 4.0; 7.7; 13; 72 | | 29; 29; 80; 396 | |
| Of saving, the commit; its sync; its attestation | 31; 2.1; 18 | | 155; 18; 52 | |

| Machines, mean % of their cores | User | Kernel | Taken by the host | Idle for the disk | Idle | Of user and kernel, not ours (tunnels) | Mbit/s out |
|---|---|---|---|---|---|---|---|
| Load | 23 | 26 | 7, up to 15 | 0 | 45 | 20 | 172 |
| Verifiers, with their delay lines | 29 | 34 | 7, up to 37 | 0 | 29 | 11 | 38 |
| Coordinators, with their proxies | 24 | 25 | 6, up to 20 | 0.2 | 45 | 18 | 170 |
| The busiest replica | 20 | 28 | 4 | 2.3 | 46 | 18 | 965 |
| All replicas | 14 | 22 | 6, up to 15 | 1.9 | 56 | 13 | 434 |

| Verdicts, mean ms | Wait | Generator late | Asking | Flight | Lab | Verifier | Prover | Submitting |
|---|---|---|---|---|---|---|---|---|
| The middle fifth | 172 | 1.1 | 16 | 18 | 13 | 15 | 0.3 | 109 |
| The slowest 1% | 656 | 1.1 | 41 | 63 | 18 | 22 | 7.6 | 503 |

**Why the last were last:** they waited for the ledger. The slowest 1% spent 503 of their 656 ms in submitting. The slowest second was that of the cut, with a typical wait of 412 ms, and it missed only 76 checks.
Most misses came in one second, ten seconds into the cut, when every save needed all three replicas that were left. Verdicts dipped to 83,262 in second 44, and 16,408 asks were refused in second 45. Commits averaged 42 and 47 ms in those seconds, and the lead did not move. The dip was not traced.

### What stands in the way of 0.9.0

| Mark | What stands in the way, and the measurement |
|---|---|
| The herd misses at most 100 | **Full verifiers.** They caused 3,837 of the first run's 4,305 misses, around New York, on stations that were 78 to 89% busy. With 46 stations they caused 520 |
| | **One short dip of the ledger** cost the second run 16,078 checks, where the mark allows 453 in all |
| | **The scenario's busiest bettor** met a subject's limit 1,089 times in the second run |
| `many-tenants` misses at most 100 | **Coordinators' CPU.** In the first run the 14 that the cut left were full, at 810 µs a check against the herd's 579. Their profile is flat. The extra is smaller reads and writes on more streams, and about 2% each for admission's accounts and the lab's scraping |
| | **Commits still slow down beside replicas that are half idle.** In the second run they rose from 37 to 218 ms before any fault, with syncs under 5 ms and the applier at most 41% busy. The lead moved at the cut, and again 9 s later. The cause was not traced |
| | **Catching up.** After the zone's return, commits reached 379 ms in the first run and 293 in the second. When the load ended, the furthest replica was still 244,152 and 1,078,402 verdicts behind |
| The regulator's feed keeps up | It lags by tens of seconds |
| 40 cores | Coordinators alone take 58 to 83. No role is within twice its limit |
