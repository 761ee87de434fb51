# Release 0.8.0 beside 0.7.0 and the baseline

Measured by one engineer, a model. Every run is here, in its order. None confirmed a cheater or broke a promise.

## Method

Each set had a fresh virtual machine with 32 AMD EPYC cores (family 25) and 128 GiB, which ran the nodes and the lab. 0.7.0 (99dcf0a2) and the new side took turns three times, 0.7.0 first and with no warm-up.
The new side's lab ran both, so both had its client and prover, and only the nodes differ:

    bin/regionlab run SCENARIO --program PROGRAM --out DIR

The release candidate is 2fd0fb76. Sets that name 70d00142, f3d3fea2 or cac6aa10 ran in the hour before it, without its last changes to admission, repeats and replication.
Waits and CPU are at the peak. "Outside faults" leaves out 250 ms before each fault and 2 s after it. Its confirmed share is of the provable with a hint, over the whole seconds that are left.

## Without faults

| `gameday --scale 0.25 --seconds 23`, 4,507 a second | 0.7.0 | 2fd0fb76 |
|---|---|---|
| The host took, % | 0.1, 0.1, 0.3 | 0.1, 0.0, 0.1 |
| Missed in a million | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 34.7, 29.7, 33.6 | 36.4, 35.9, 36.1 |
| p99, ms | 71.9, 62.5, 67.2 | 69.0, 67.5, 69.5 |
| Provable confirmed, % | 98.90, 97.37, 98.94 | 99.00, 99.03, 98.81 |
| Coordinators, µs a check: **0.70 times,** against a mark of 0.6 | 1,171, 1,180, 1,180 | 818, 831, 833 |
| Replicas: 0.60 times | 615, 560, 546 | 338, 335, 348 |
| Verifiers | 2,587, 2,504, 2,592 | 2,591, 2,524, 2,589 |

| `three-sites --scale 0.1 --seconds 25`, 1,795 a second | 0.7.0 | 2fd0fb76 |
|---|---|---|
| The host took, % | 0.1, 0.3, 0.1 | 0.1, 0.0, 0.1 |
| Missed in a million | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 41.9, 43.0, 42.0 | 47.4, 47.5, 48.0 |
| p99, ms, against a mark of 100 | 94.7, 95.2, 94.7 | **100.0, 100.7, 101.2** |
| Confirmed, % of all honest | 68.83, 65.21, 68.74 | 68.76, 68.84, 68.71 |
| Of the provable | 98.47, 93.48, 98.42 | 98.37, 98.50, 98.36 |
| Coordinators, µs a check | 2,742, 2,761, 2,679 | 2,102, 2,031, 2,117 |
| Replicas | 1,898, 1,882, 1,834 | 1,342, 1,293, 1,350 |
| Verifiers | 3,900, 4,020, 3,956 | 3,770, 3,802, 3,918 |
| The proxies' lateness at p99, ms | 0.6, 0.6, 1.0 | 0.3, 0.4, 0.4 |

**0.8.0 waits 6 ms longer there, at the median and at p99, and so misses the mark that 0.7.0 met.** In one data centre the median is 2 to 3 ms longer.
[Coordinators' turns](coordinator-turns.md) and [the pace of entries](entry-pace.md) both buy CPU with a few ms, and are the likely causes. These runs did not split it.

**Now and then a run confirms about 4 points fewer, with either release.** Of the 21 runs of `three-sites`, `gameday`, `kickoff` and `greedy-tenant` with these two, that was 0.7.0's second above, and two of `greedy-tenant` below.
In the first, New York had 81% and New Jersey 84%, and no other state was under 90%. That looks like one verifier being left out for a whole run. The logs were not kept, so the cause is not known.

## The baseline

754d95a cannot play `gameday`. Its own lab has no such scenario, and today's lab gives its replicas a flag that they do not know. So each side played `kickoff` with its own lab, in turn, as in [the first comparison](baseline.md).

| `kickoff --scale 0.25 --seconds 23`, 4,520 a second | 754d95a | 2fd0fb76 |
|---|---|---|
| The host took, % | 0.3, 0.2, 0.2 | 0.1, 0.2, 0.1 |
| p50, ms | 158, 47, 177 | 32, 33, 33 |
| p99, ms | 247, 122, 261 | 54, 57, 56 |
| Confirmed, % of the provable with a hint | 63.3, 66.6, 62.8 | 99.0, 98.7, 98.9 |
| Of all honest | 40.9, 43.1, 40.6 | 47.8, 47.6, 47.8 |
| Coordinators, µs a check | 1,163, 1,152, 1,185 | 776, 827, 808 |
| Replicas | 445, 464, 462 | 336, 354, 346 |
| Verifiers | 2,711, 2,694, 2,740 | 2,431, 2,499, 2,427 |

The CPU is the product's gain. The wait and the shares are the product's and the lab's together, since the baseline's link ran 1.9 ms late at p99. [The default rule](default-rule.md) has also become stricter: 65% were provable then.

## Five small verifiers

| `hot-five-small`, 17,995 a second, through all six faults | 0.7.0 | 70d00142 |
|---|---|---|
| The host took, % | 0.3, 0.0, 0.1 | 0.2, 0.1, 0.1 |
| Missed in a million, against a mark of 100 | 670,000, 636,342, 664,015 | 0, 0, 0 |
| p50 outside faults, ms | No verdict | 58.6, 52.6, 51.6 |
| p99 outside faults, against 100 | No verdict | **145.0,** 83.7, 87.7 |
| p99 with the faults | No verdict | 138.5, 95.0, 92.7 |
| Confirmed outside faults, % of the provable, against 95 | 33.2, 35.3, 34.4 | 96.7, 96.8, 96.9 |
| In all, of those that the working verifiers could prove | 31.5, 34.5, 32.5 | 95.8, 96.0, 96.1 |
| In all, of the provable | 27.5, 30.0, 28.3 | 83.4, 83.6, 83.6 |
| Verdicts with carried answers, % | | 97.6, 97.7, 97.7 |
| Coordinators, µs a verdict | 861, 776, 870 | 590, 587, 578 |
| Verifiers | 738, 664, 734 | 210, 209, 209 |

In the slow run every stage's p99 was about doubled, and the lab's own too: asking 32 ms against 18, submitting 73 against 40, and the lab's queue 4.4 against 1.3. So the cores that coordinators share with the lab were probably held up.
Nobody was confirmed while Denver or Albuquerque was dead, as almost nobody was then provable. With Wichita and Salt Lake City down in overlapping turns, 78 to 83% of the provable were.
[Runs whose host took 13 to 51%](verifier-slack.md#the-marks) missed a quarter or more.

The driver ran both kinds of key at once, on cores 0 to 3 and 16 to 19, with the rest idle. The host took at most 1%. No round trip was short, and no report wrong.

| `regionlab verifier`, against a mark of 28,000 | 0.7.0 | cac6aa10 |
|---|---|---|
| Exchanges a second, Ed25519 | 10,456, 13,571, 13,692 | **27,689,** 37,321, 33,143 |
| P-256 | 3,660, 4,619, 4,599 | **26,367,** 33,520, 32,099 |
| Within 10 µs, % | 99.58 to 99.69 | 99.75 to 99.80 |

Both programs were a fifth slower in the first round, so the machine was.

## Faults

`bad-night` had 16 cores, while `greedy-tenant` ran on the other 16. The host took 0.8, 0.1 and 0.0% in 0.7.0's turns, and 0.2, 0.1 and 0.1% in the others.

| `bad-night --scale 0.3`, 929 a second | 0.7.0 | 70d00142 |
|---|---|---|
| Missed in a million while a majority ran | 112,538, 112,362, 112,773 | 0, 0, 0 |
| In all | 151,118, 150,823, 151,311 | 2,807, 2,746, 2,594 |
| The longest pause, s | 16.3, 16.3, 16.3 | 0.64, 0.64, 0.66 |
| When the leader's disk slows, ms | 345, 329, 293 | 254, 239, 239 |
| When the leader is killed, ms | 109, 119, 106 | 114, 109, 127 |
| p99 outside faults, ms | 59.7, 52.9, 52.1 | 54.4, 56.2, 54.4 |
| Confirmed outside faults, % | 99.6, 99.7, 99.7 | 99.7, 99.6, 99.7 |
| In the worst pause of a verifier | 98.0, 98.0, 96.0 | 98.0, 95.8, 96.0 |

0.7.0 waits for the absent zone after the second restart, as 0.5.1 did and [0.6.0 did not](performance-0.6.0.md#near-the-release).

| `greedy-tenant --scale 0.04 --seconds 84`, 764 a second | 0.7.0 | 70d00142 |
|---|---|---|
| Missed in a million | 0, 0, 0 | 0, 0, 0 |
| Provable confirmed, % | 98.6, 94.3, 98.8 | 98.7, 98.8, 94.7 |
| The others' p99 while it does nothing, ms | 48, 48, 42 | 56, 42, 46 |
| Its rise with all acts at once, against a mark of 20 | **70, 97, 91** | **117, 118, 73** |
| With the worst single act | **129, 56, 56** | **47, 59, 53** |
| Single acts, of 14, that raised it by over 20 ms | 6, 5, 8 | 6, 9, 6 |

**Both miss that mark,** and by more than [on fewer cores](coordinator-turns.md). Small reads, dropped proofs and expired submissions did so in every run. Why was not examined.

| `pauses`, 13,996 a second | 0.7.0 | cac6aa10 |
|---|---|---|
| The host took, % | 5.9, 0.0, 0.2 | 2.1, 0.9, 0.1 |
| Missed in a million | 109,540, 0, 0 | 0, 0, 0 |
| p99, ms | No verdict, 207, 220 | 208, 186, 193 |
| Confirmed, % of those that the working verifiers could prove | 92.1, 92.5, 92.2 | 88.5, 89.3, 92.0 |

Denver is dead there, so that last row is of about one check in a hundred.

`failover` had 20 cores. The other 12 ran [the probe](probe.md#against-the-lab) and the readers of history in 0.7.0's turns, and nothing in the others, since the browsers' study could not start. **That and the host favour the new side,** so these show only that it is no worse.

| `failover`, 5,982 a second | 0.7.0 | 2fd0fb76 |
|---|---|---|
| The host took, % | 14.8, 9.6, 2.9 | 7.3, 4.3, 0.0 |
| Challenges in flight | 55,721, 56,829, 55,790 | 56,633, 57,165, 55,726 |
| Missed in a million | 511,964, 54,609, 41,784 | 183,604, 45,122, 39,087 |
| Checks missed outside faults | 59,105, 1,021, 0 | 36,996, 36, 0 |
| p99 outside faults, ms | No verdict, no verdict, 150 | No verdict, 447, 67 |
| Confirmed outside faults, % | 55.6, 84.4, 99.4 | 61.4, 92.4, 99.6 |
| The pause with every coordinator dead for 1 s, ms | 1,571, 1,430, 1,429 | 1,559, 1,417, 1,407 |

Twenty cores were too few: most refusals said that a coordinator was full. On all 32, of which the host took 2.3%, one run of cac6aa10 had 56,318 in flight and missed 29,074 in a million, all around the death of every coordinator.

## One coordinator

`regionlab coordinator --warm 70000 --span 4s` ran with both fleets at once, on cores 0 to 7 and 16 to 23. The host took 1.9, 3.9 and 0.1% in 0.7.0's turns, and 4.7, 1.0 and 0.1% in the others.

| | 0.7.0 | 2fd0fb76 | By the medians | Mark |
|---|---|---|---|---|
| µs a check at 1,500 a second | 1,407, 1,328, 1,289 | 833, 908, 658 | **0.63** | 0.5 |
| At 6,000 | 593, 568, 579 | 437, 472, 411 | **0.75** | 0.5 |
| Full, checks a second | 7,478, 9,857, 10,171 | 10,543, 12,195, 12,734 | **1.24** | 1.5 |
| Full, µs | 492, 393, 376 | 333, 303, 293 | 0.77 | |
| 1,000 verifiers, µs at 1,500 | 1,487, 1,463, 1,474 | 995, 971, 879 | **1.17** times 400's | 1.1 |
| At 6,000 | 602, 608, 587 | 482, 491, 429 | 1.10 times 400's | 1.1 |
| Full, checks a second | 7,939, 8,495, 8,065 | 9,097, 10,026, 12,546 | 1.24 | |
| Full, µs | 481, 456, 473 | 388, 369, 301 | **1.22** times 400's | 1.1 |

With 400 verifiers, 0.8.0's median ask took 3.1, 5.1 and 15.6 ms at the three rates, and its submission 15.8, 19.5 and 45.6. 0.7.0's took 0.5, 2.1 and 10.9, and 10.8, 17.7 and 68.5.
So at a low rate turns add about 8 ms to a check, which would explain the longer wait of `three-sites`. [The roofline](coordinator-roofline.md#what-stands-in-the-way) says what stands in the way of the marks.

## History

`BenchmarkCompare` with 500,000 verdicts ran with 2fd0fb76 alone, on those 12 cores. A limit of 75 s cut the first two runs short.

| Thousands of verdicts a second | First | Second | Third |
|---|---|---|---|
| `audit compare` | 85, 118, 168 | 139, 173, 181 | 177, 205, 193 |
| `audit feed` | 45, 40 | 48, 43, 49 | 55, 54, 52 |
| `/v1/audit` | 9.1, 9.3 | 11.9, 10.2 | 12.1, 12.3, 13.3 |

## Not measured again

These were in the manual, and are earlier releases' figures.

- [A rolling restart](rolling-verifiers.md) of 399 verifiers took 9 minutes on 32 busy cores, and missed 3.3% of checks.
- With 20,219 small packs, [a search](search-index.md) took 0.4 to 0.7 s, and an erasure 66 to 78 s.
- Doubling one-core coordinators in `full-coordinators` gave 1.76 times the verdicts.

## Homes, phones and VPNs

These are cac6aa10 alone, four at once on 8 cores each. The host took 0.1, 1.4 and 4.6%. Nobody was confirmed. One run on `5g` missed 1,545 in a million, and the others none.

| `homes --scale 0.15 --seconds 40` | `broadband` | `mobile` |
|---|---|---|
| The proven distance at p50, km | 1,451, 1,443, 1,447 | 4,127, 4,143, 4,126 |
| At p99 | 2,303, 2,241, 2,271 | 5,947, 5,943, 6,006 |
| The wait at p50, ms | 106, 105, 112 | 223, 222, 232 |
| At p99 | 232, 184, 620 | 370, 359, 722 |

| `tunnels`, whose checks are patient | `cable` | `5g` |
|---|---|---|
| The proven distance at p50, km | 1,013, 1,011, 1,015 | 2,638, 2,607, 2,631 |
| The limit that refuses 2% of the honest, km | 1,684, 1,626, 1,679 | 3,847, 3,692, 3,868 |
| VPN users refused, % up to 150 km outside | 19.9, 22.5, 19.4 | 9.9, 15.2, 10.5 |
| From 150 to 700 km | 84.9, 86.6, 85.4 | 48.7, 54.7, 45.3 |
| From farther | 100 | 93.7, 96.7, 94.5 |
| Residential proxies refused, % | 100 | 100 |
| The wait at p50, ms | 802, 792, 850 | 1,839, 1,732, 1,852 |

Against [the runs without patience](ordinary-links.md#patience), the median bound is 34% shorter on cable and 30% on 5G.

## A million servers

`regionlab fleet scale --balanced 0.75 --slow 4` ran once with f3d3fea2, for 854 s. The host took 9.6%, and the cores were 17% idle.

| | [0.6.0](million-servers.md#the-million) | f3d3fea2 |
|---|---|---|
| Enrolment | 7 min 40 s | 10 min 9 s |
| Verdicts before the questions | 1.89 million | 1.86 million, for 899,972 servers |
| Peak memory of a worker, a coordinator and a replica, MiB | 2,201, 1,895, 1,399 | 2,521, 1,933, 1,414 |
| Ten moved servers are in the feed | 6 min 42 s | 2 min 30 s |
| One site's status, s | 0.09 to 0.35 | 0.16, 0.49, **1.32,** 0.31, 0.13 |
| A statement for ten, s | 0.54 to 1.95 | **1.68,** 0.39, 0.62, 0.21, 0.74 |
| States after a restart, s | 82 | **51** |
| Honest servers that are flagged | Not known | **Not known** |

The two did not run in turn. The count failed because the list of all servers did, with "the ledger did not answer".
The Go client reads that list in 100 pages, and gave all of them up when one was told retry-later. It now repeats that page.

14c89d71 then ran once with `--servers 500000` on 24 cores, for 653 s. The host took 6.1%. A million did not fit in the quarter of an hour that was left.

| | 500,000 servers |
|---|---|
| Enrolment | 3 min 26 s |
| Verdicts in ten minutes | 1.27 million, and every server had one |
| Peak memory of a worker, a coordinator and a replica, MiB | 2,022, 1,925, 816 |
| Ten moved servers are in the feed | 4 min 7 s |
| One site's status, ms | 24, 22, 21, 19, 15 |
| A statement for ten, ms | **5,837,** 23, 26, 20, 21 |
| States after a restart | 7.5 s |
| Listing them all | 12.5 s |
| Honest servers that are flagged at the end | **0 of 493,818** |
| Misplaced servers that were ever confirmed | 0 of 6,172 |

That counts flags once, after two or three checks of each server. One that came and went would not show. The slow first statement was not traced.

## Browsers

`regionlab browser planned --bettors 400 --browsers chromium,firefox` ran once with 14c89d71, on the 8 cores that those 500,000 servers left.

| | Go, over UDP | Chromium | Firefox |
|---|---|---|---|
| Confirmed, % | 54.2 | 15.5 | 5.2 |
| [With 0.3.0](real-provers.md) and no load | 69 | 41 | 22 |
| Added to the deciding discs at p50 and p90, km | 11, 39 | 65, 288 | 95, 536 |

**All three are far below 0.3.0's, and this run cannot say whether the product or the machine is why.** The study asks for a quiet machine, and those cores were not:
just before, three runs of the lab at 100 checks a second had a p99 of 149, 143 and 172 ms on them, where an idle machine gave 48. `probe load` ran beside those three, but its lines were not captured.
One more run, with 61c3a16f on 28 nearly idle cores, confirmed **62.2, 44.5 and 25.2%**, and added 7, 21 and 42 km at p50. So it was mostly the machine. 0.3.0's run drew 2,004 bettors, and 0.7.0 was not run.
