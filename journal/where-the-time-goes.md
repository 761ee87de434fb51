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
   The difference is not traced. In the whole lab each hop of the chain passes a proxy, real records are larger, a fifth had carried answers, and there are 18 coordinators.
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

899d2b1c ran **once,** with profiles on. The gauge's median was 1,978, and hosts took 10% of it. That is a better draw than the third, so the gain is not all the code's. The cluster took 84 core-hours.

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
