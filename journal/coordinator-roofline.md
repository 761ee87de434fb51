# How near its roofline a coordinator can get

The engineer who wrote this was a model. Costs are µs a check, and \* marks an estimate. [Turns](coordinator-turns.md) left a full coordinator at 259, against a floor of 115, and
[on machines](where-the-time-goes.md) coordinators cost twice or three times as much as in their driver. The question was where the rest goes, and how much of it can be had.

## The result

**Every mark is still missed, and the driver shows no gain over the last entry's ratios** of 0.54, 0.70 and 1.16 that is larger than the noise. Most of what changed is for large machines, late verifiers and carried answers, which it does not play.

0.7.0 and 416194cc took turns on 32 AMD EPYC cores. The later commit also has the other work of 0.8.0 until then. Four drivers ran at once, on 8 cores each, with `--warm 70000 --span 3s`.
The last entry ran two at once, and its costs are a tenth lower. Hosts took up to 22% in the first run of 0.7.0, and 0 to 4% in the others.

| | 0.7.0 | 416194cc | Medians' ratio | Mark |
|---|---|---|---|---|
| The driver at 1,500 a second | 1,291, 1,339, 1,316 | 731, 784, 758 | **0.58** | 0.5 |
| At 6,000 | 562, 578, 569 | 417, 424, 435 | **0.75** | 0.5 |
| Full, checks a second | 9,823, 9,838, 10,361 | 12,672, 11,959, 12,309 | **1.25** | 1.5 |
| Full, cost | 391, 391, 375 | 293, 312, 304 | 0.78 | |
| 1,000 verifiers, at 1,500 | 1,355, 1,385, 1,341 | 875, 871, 885 | **1.15** times 400's | 1.1 |
| At 6,000 | 556, 570, 559 | 418, 412, 415 | 0.98 times 400's | 1.1 |
| Full, checks a second | 10,958, 12,187, 12,620 | 13,172, 13,897, 14,489 | **1.14** | |
| `--strained`, at 6,000 | 602, 613, 624 | 462, 485, 483 | 0.79 | |
| Offered 8,300, of which 5 to 13% were refused or late | 522, 478, 488 | 411, 428, 425 | 0.87 | |
| Ohio and Indiana alone, at 3,000 | 798, 848, 823 | 439, 486, 463 | 0.56 | 389 |
| At 8,300 | 421, 434, 436 | 302, 321, 316 | 0.73 | 300 |
| Full, checks a second | 11,523, 12,925, 12,947 | 15,062, 15,235, 15,560 | 1.18 | |

The driver with 1,000 verifiers starts later, so it was lightly loaded while the others were full, and full once they had ended. Its figures against 400's are uncertain by a tenth.
Two regions stand for one coordinator's share, since clients prefer one for each region. By those rows, twelve coordinators would take 32 cores\* for 100,000 a second, against 30, and six would take 8.3\* for 18,000, against 7.
On virtual machines, before these changes, a check cost 585 to 643.

**`three-sites --scale 0.1 --seconds 22` had a p99 of 107.7, 100.5 and 100.4 ms,** against the mark of 100, with none missed. Hosts took 4, 0 and 0%. 0.7.0 was not run beside it.

**`gameday --scale 0.25 --seconds 23` has no usable figure,** since the hosts overloaded both programs. The later one missed more in each pair, with a worse host in two. The cause was not looked for, and it must be run again.

| | 0.7.0 | 416194cc |
|---|---|---|
| Hosts took, % | 25, 23, 26 | 29, 37, 23 |
| Coordinators' cost: 0.89 times, against a mark of 0.6 | 1,254, 1,161, 1,107 | 1,007, 1,166, 1,034 |
| Missed in a million | 168,522, 31,860, 29,579 | 199,871, 399,044, 47,603 |
| Hinted provable confirmed, % | 33, 59, 41 | 40, 14, 71 |

## Where the time went

Each column is one profile by `perf`, of e260b199 on crowded Xeon cores, which are slower than quiet ones. The last is of six coordinators on virtual machines, in half a `herd`, by Go's profiler.

| | Driver, full | 1,500 a second | `gameday`, 715 a second | Strained, 5,000 | Machines, % |
|---|---|---|---|---|---|
| Reports' signatures: the sum | 58 | 122 | 124 | 80 | 12 |
| Their square roots | 33 | 43 | 40 | 33 | 7 |
| The verdict's signature, the subject's key, and all SHA-512 | 43 | 55 | 52 | 43 | 6 |
| Carried answers | 0 | 0 | 0 | 0 | 6 |
| The judge | 34 | 49 | 46 | 35 | 7 |
| Picking and aiming | 30 | 48 | 79 | 57 | 17 |
| Deciding again, without a late verifier | 0 | 0 | 0 | 0 | 4 |
| Roll calls | 22 | 70 | 92 | 41 | 7 |
| The scheduler | 2 | 42 | 107 | 10 | 2 |
| Heartbeats, route tests and check-ins | 4 | 37 | 180\* | 10\* | 5 |
| All else | 106 | 302 | 360 | 139 | 27 |
| **All** | **332** | **768** | **1,080** | **448** | 100 |

The driver's verifiers were never full and never late, so `--strained` now makes them so. It shows the dearer picks, but neither carried answers nor the second decision.

## What each change gains

| Change | By itself | How it was measured |
|---|---|---|
| **It keeps to the cores that it needs** | 1,386, 1,090, 1,071 became 1,043, 996, 948: **9%** | `gameday --scale 0.25 --seconds 23`, in turn on 32 cores. Hosts took 16, 12 and 9% before, and 12, 10 and 7 after. The misses were 81,232, 1,924 and 0 in a million before, and 460, 103 and 0 after |
| A case that is decided again checks no good signature again | 172, 180, 187 became 10, 13, 12 for such a case | `BenchmarkDecideAgain`. That was 4% on machines |
| A signature that carried reports share is checked once | 40 reports take 755 µs with none shared, 410 in pairs, 234 in fours and 151 in eights | `BenchmarkShared`, medians of three. How many share one at a real coordinator was not counted |
| A batch's carried answers make one sum | With one carried report 174 became 135; with two 214 and 175; with five 290 and 248 | `BenchmarkCarried`, both builds at once on one core, medians of three |
| A set may take any of four places, and stand-ins outlast the set that they replace | Searches fell from 25% of picks to 19%, and from 33% to 22% of those with a suspect | Counted in the strained driver, after 200,000 checks. That is about 6\*. A tester then [found that a stand-in set could confirm less](check-path-second-reading.md) than the set that it replaced. It is now compared first, which was not counted again |
| A search for room asks about each verifier once, and rates sets without starting over | 157 questions became 55, each with a lock; 110, 93, 103 became 87, 95, 90 a search | `BenchmarkReplace` |
| A far verifier is compared with the fleet once a second | 14 became 5, at 1,500 a second with 1,000 verifiers | One profile each |
| Behind a NAT, a route test counts no metros if all see one address | It was 1.0 and 1.6% on machines | Not measured after |
| Verifiers are looked up once, and JSON is written in place | About 4 when full, and 10 at 1,500\* | The profile before. It is below this machine's noise |

**Cores.** Go wakes an idle core whenever a goroutine becomes ready. A coordinator with work for one core of 32 keeps waking the others, and works in their cold caches and pools.
At 1,500 a second it cost 712 and 746 on three cores, 666 on two and 595 on one. But on one an ask's p99 rose from 5 to 16 ms, so it keeps two.
`cpu.Fit` moves `GOMAXPROCS` so that the cores are at most 65% used. It doubles them every 25 ms while goroutines wait for over 4 ms, since on a crowded host use alone says nothing.
The cost is that a leap from idle waits up to 100 ms for all of 32 cores\*, and that each change stops the world for a moment.

**One sum for carried answers** has a cost too. If any answer is bad, each check of the batch is summed again by itself, and five carried reports then cost 382 where they cost 295.

## What failed

- **Profile-guided optimization** gave nothing: 722 and 724 against 712 and 623 at 1,500 a second, and 355 and 297 against 349 and 286 when full. It also makes a build take 4.5 minutes of CPU.
- **Choosing the method of the sum.** The last entry guessed that the library turns to Pippenger's method too early. It does not: for 190 signatures by 90 keys it takes 7.6 µs each, and Straus's 9.2.
- **Wider cells for picks** save searches, but cost confirmations. The last three rows are of e1ad4f0f, which splits an 8 km cell where its proof is a close call. Half of all provers are one.
  A refusal can be tried again and a verdict cannot, so the cells stay. Moving the 2 km grid by half a cell changes the count by 20.

  | 60,000 hinted provers from cold, on fibre | Confirmed | Cost of picking, as a share of today's |
  |---|---|---|
  | 2 km | 36,563 | 1 |
  | 4 km | 36,466 | 0.49 |
  | 8 km | 36,245 | 0.25 |
  | 8 km, or 4 for a close call | 36,499 | 0.46 |
  | 8, 4 or 2 km | 36,538 | 0.99 |
  | Always split, to 2 km | 36,543 | 1.28 |

- **The picker's rating in whole numbers,** to avoid the slow `min` of floats, gave 96, 88, 98, 97 against 87, 90, 89, 95 for a search. That is under 1% of a check, and was not kept.

## What stands in the way

**The floor of 115 assumed levers that were then ruled out,** and batches that only an overloaded coordinator has. Curves and their hashes alone take 134 of a full coordinator's 332, all inside the library.
With the judge, whose results are fixed, and the kernel's part of the roll calls, that is 180, so this work could at best have taken off 45%. No other function takes more than 3% of the profile.

The sum's cost depends on the batch, and so on how long a check may wait. These are µs for each signature:

| Signatures in a sum | 190 | 400 | 630 | 1,260 |
|---|---|---|---|---|
| By the keys of all regions | 7.6 | 7.6 | 7.4 | 5.4 |
| By 20 keys, as in one region | 5.4 | 5.7 | | 3.4 |

The last column needs 230 checks, which come in 30 ms at 8,000 a second and take as long to judge. These were thought through, and not built:

| Lever | Gain\* | Why not |
|---|---|---|
| Judge as late as each roll call allows | None | Judging a batch takes as long as gathering it, so today's two turns are already half of a usual roll call |
| Call a near verifier later than a far one | Under 1% | A check's verifiers are within 3 ms of one another, which is one turn |
| Sparse weights of the same strength | 2% | It would be cryptography of our own |
| One search of the border for a proof's depth, in place of six | 1% | It must give the same bits |
| Heartbeats read in turns | 3% at 1,500 a second, and 1% at the peak | It needs a poller of our own, and adds noise to the search for slow clocks |
| HMAC's first blocks kept | 0.5% | |

A further third needs vector code for the curve, or one signature for many reports of a verifier. [Both were turned down](coordinator-turns.md#what-they-risk-and-what-was-turned-down).

## Faults

b67433b4 ran each once, on five cores. All four promises held, no cheater passed, and the host took nothing.

| | Missed in a million | With a majority | Hinted provable confirmed, % |
|---|---|---|---|
| `failover --scale 0.25`, with 13,850 in flight | 25,932 | 25,932 | 97.6 |
| `pauses --scale 0.08` | 0 | 0 | 92.5 of those that the working verifiers could prove; e260b199 had 92.9 |
| `bad-night --scale 0.03` | 408 | 0 | 99.6 |

## `gameday` on a quiet host

`gameday --scale 0.25 --seconds 23` ran again, three times in turn. Neither program missed a check, so the earlier pairs measured their hosts, though they may show that this one suffers more from a starved host.

| | 0.7.0 | ecbe48a7 |
|---|---|---|
| Hosts took, % | 1, 1, 2 | 0, 1, 4 |
| Coordinators, µs a check: **0.71 times,** against a mark of 0.6 | 1,127, 1,169, 1,170 | 822, 849, 830 |
| Replicas: **0.65 times,** against 0.6 | 571, 541, 525 | 348, 356, 350 |
| p50, ms | 38, 33, 35 | 36, 37, 39 |
| p99, ms | 85, 67, 69 | 69, 70, 75 |
| Provable confirmed, % | 98.8, 99.0, 98.9 | 99.0, 98.9, 98.9 |
