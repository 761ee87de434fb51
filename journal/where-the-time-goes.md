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
