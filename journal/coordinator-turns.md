# A coordinator serves checks in turns

The engineer who wrote this was a model. Costs are µs a check, and \* marks an estimate. [The trials of 0.7.0](#a-models-trials-of-070) at the end found the problem:
work was served as it arrived, so a check cost 974 at a real load and 261 when the coordinator was full. The floor is about 115.

## The result

**Every mark on CPU and rate is missed.** A check costs 0.54 times as much at a light load, 0.70 at half load and 0.77 in the whole lab, and the full rate is 1.16 times as high.

0.7.0 and 415e1d81, before its rebase, took turns on 32 quiet AMD EPYC cores, with one build of the lab. The later commit also has the other work of 0.8.0 until then.
The drivers for 400 and 1,000 verifiers ran side by side on 8 cores each, with `--warm 70000 --span 3s`. Hosts took under 0.1% during the drivers, and up to 1.2% in `gameday`.

| | 0.7.0 | Turns | Medians' ratio | Mark |
|---|---|---|---|---|
| The driver at 1,500 a second | 1,289, 1,112, 1,242 | 748, 675, 674 | **0.54** | 0.5 |
| At 6,000 | 554, 549, 577 | 396, 374, 387 | **0.70** | 0.5 |
| Full, checks a second | 10,937, 12,466, 12,788 | 14,498, 14,876, 14,448 | **1.16** | 1.5 |
| Full, cost | 357, 312, 305 | 259, 250, 259 | 0.83 | |
| 1,000 verifiers, at 1,500 | 1,351, 1,327, 1,298 | 837, 674, 814 | **1.21** times 400's; 1.12, 1.00 and 1.21 by run | 1.1 |
| At 6,000 | 561, 563, 551 | 412, 394, 399 | 1.03 times 400's | 1.1 |
| Full, cost | 313, 274, 298 | 284, 267, 268 | 1.03 times 400's | 1.1 |
| Full, checks a second | 12,470, 14,343, 13,104 | 13,300, 14,102, 13,854 | **1.06** | |
| `gameday --scale 0.25 --seconds 25`, coordinators | 1,141, 1,162, 1,147 | 901, 842, 882 | **0.77** | 0.6 |
| Its hinted provable checks confirmed, % | 98.4, 99.3, 99.1 | 99.2, 99.2, 99.0 | | As many |
| Its wait at p50, ms | 45.9, 29.6, 33.5 | 36.4, 34.4, 38.2 | | |
| At p99 | 96.0, 63.2, 70.0 | 69.0, 66.5, 73.5 | | |

One later run of `three-sites --scale 0.1 --seconds 22` (4b645e81) gave a p99 of **100.2 ms**, against the mark of 100, with none missed and 97.1% of the hinted provable checks confirmed.
0.7.0 was not run beside it. 0.6.0 had 94 ms and 98.3% of the provable on another day.

0.7.0 served more with 1,000 verifiers than with 400, which only the drivers' different cores can explain. So the full rate's gain is uncertain by a tenth, and so is the cost of a larger fleet.

The price is time. At 1,500 a second an ask's median wait rose from 0.4 to 2.7 ms, and a submission's from 9.4 to 15.0. At 6,000 they rose from 0.7 to 4.4, and from 12.3 to 17.5.
When full, the two together fell from 62 to 49 ms.

## The design

`queue` runs the stages in `turn.go`. Below about 400 checks a second a turn begins as soon as there is work, and above that every 3 ms. A line with more than a batch begins another turn at once, on another core.

**Readers stay goroutines.** The trial ran each stream's reader as a coroutine inside the turn, where a first authorization, a close frame or a flood of tiny calls would hold up everybody.
Here a busy socket's goroutine waits at a gate, which opens just before the turn, and the last reader to finish begins it. If one hangs, the next tick does. That should cost two or three wakings a turn\*, or 1.5% at 1,500 a second.
The coroutines were not built again, so that is no measurement. A stream that brings nothing for 8 turns waits on its socket again, with its timeout. In fake time and for plain requests only the lines wait.

Streams are quietened by `SO_RCVLOWAT`. UDP has nothing like it, so the roll calls' socket leaves Go's poller, and an idle coordinator arms it for one event in an epoll set of its own.
Lost calls are looked for just after the answers were read, since an answer that lies in the socket would seem lost.

A check with a large border runs the same stage functions as a batch of one, so its own path and the `onCore` argument of three functions are gone.

## What each change gains

One build with the settings in its environment (fd873d77) ran four variants at a time on the quiet cores, three times. It has no other trim. Hosts took 0 to 2% in the first two runs, and up to 21% in the third.

| Variant | 1,500 a second | 6,000 | Full | Ask and submission at 1,500, p50 ms |
|---|---|---|---|---|
| Before | 1,227, 1,310, 1,277 | 582, 568, 565 | 397, 380, 371 | 10.3 |
| A period of 2 ms | 857, 845, 927 | 494, 499, 491 | 379, 362, 365 | 14.3 |
| **3 ms** | 776, 735, 833 | 482, 486, 486 | 362, 362, 379 | 16.6 |
| 4 ms | 711, 699, 758 | 449, 449, 469 | 356, 337, 362 | 18.6 |
| 3 ms, and signing waits for a turn too | 746, 723, 763 | 467, 440, 480 | 359, 330, 375 | 18.3 |
| 3 ms, and **judging waits a turn** | 788, 785, 819 | 454, 453, 481 | 345, 367, 376 | 16.7 |
| 3 ms, and **batches of 128** in place of 64 | 770, 760, 810 | 488, 472, 489 | 334, 323, 358 | 16.3 |
| 3 ms, and huge pages for the heap | 760, 790, 827 | 472, 474, 474 | 382, 379, 369 | 16.7 |

4 ms would come near half at 1,500 a second, but `three-sites` has only 6 ms to spare. With 3 ms that build's p99 there was 104.4, 99.2 and 100.5.
The ledger's reply is already a batch, so signing it at once buys 2 ms for about 4%, half the price of a shorter period.

| Trim | By itself | How it was measured |
|---|---|---|
| JSON by generated code | From 9.4% of the profile to 4.2% | One profile each, when full or nearly |
| A second look is aimed once, judging waits a turn, and a spare's doubt is heeded every 16 s | 2% at 1,500 a second and 4% at 3,000, **together** | Both builds at once on the same cores: 657 and 632 against 628 and 629, and 483 and 498 against 465 and 475 |
| A batch is cut to what has lately taken 16 ms | Nothing. It keeps dear borders from holding a core for three times as long as before | A test in fake time |
| Each verifier's place is worked out once, for the search for outliers | Under 1.6%, which was that whole search with 1,000 verifiers | Not measured after |

The JSON is generated by a program of ours, since it must give the library's bytes and keep its strictness. No faster library was tried. A change to the API's types stops the build until the code is generated again.

## Wrong guesses and failures

- **Huge pages** were meant to spare cold cores their page walks, and gave nothing. The guest's pages may lie in small ones of the host.
- **The collector** needed no work. The trials' 6% came from a baseline of `GOGC=100`, and the program already sets 400. Marking is 0.7% of the profile.
- **Heartbeats on a common 100 ms grid** gave 2% in the driver, which is noise: 638 and 655 against 627 and 636. Its stand-ins start together and their beats have no distance, so it cannot show this lever. It was not kept.
- **The first profiles lied.** With a period of 4 ms and a kernel tick of 250 Hz, Go's profiler saw the same phase of every turn, and gave signing 2.5%. `perf record -e cpu-clock` did not.
- **The trials' full rate was expected to carry over.** But two fifths of their gain came from `xs`, which was ruled out, and from dealing regions, which the driver does not do. The rest gave 0.87, and this gives 0.83.

## Faults

One run each on seven crowded cores, so at a small scale. All four promises held in every run, and no cheater passed.

| Scenario | Missed in a million, 0.7.0 and turns | Coordinators' cost | p99, ms |
|---|---|---|---|
| `failover --scale 0.3`, with 16,500 in flight | 28,249; 27,201 | 1,066; 830 | Outside faults, over flight: 48; 33 |
| `pauses --scale 0.12` | 0; 0 | 921; 688 | 153; 154 |
| `pauses --scale 0.08 --single-asks --unbatched`: plain requests at 375 a second for each coordinator | 0; 0 | 1,419; 1,220 | 178; 171 |
| `greedy-tenant --scale 0.04 --seconds 84` | 0; 0 | 2,609; 2,770 | 79; **102** |

Two more runs of that `greedy-tenant` say only that the machine was full. With a load average over 100 on its 32 cores, turns missed 5,207 in a million. With both programs at once and one of up to 355, 0.7.0 missed 891,092 and turns 803,848.
In that `failover` 92.5% of the hinted provable checks were confirmed, against 96.7%. The machine's other work differed, and `gameday` on quiet cores shows no such loss. But challenges now leave in clumps, which a verifier that is nearly full may feel.
`pauses` at its full 14,000 a second overloaded those cores, lab and all, and missed 95%. The promises held there too.

`failover` and `greedy-tenant` were then tried with both programs side by side, on 16 quiet cores each. A limit of 115 s ended them before either had a result.

**The whole `failover` still has no result.** 0.7.0 and 065cd572 took turns on 32 quiet cores, with the later lab. A limit of 120 s was too short again, and ended all six runs as the lab stopped the nodes. Allow 180 s.
What is left is the lab's line of progress after it had checked 60 s, about 252,000 of some 420,000 checks. No rule was broken by then. The rest, the final judgement of the promises and the number in flight were not seen.

| `failover`, in part | 0.7.0 | 065cd572 |
|---|---|---|
| Missed | 11,446, 11,517, 10,881 | 11,399, 10,354, 10,958 |
| Of checks | 252,336, 252,131, 251,704 | 252,068, 251,267, 251,840 |
| Hosts took, % | 2.46, 0.13, 0.21 | 3.20, 0.07, 0.05 |

The ranges overlap. These ran once each on the seven crowded cores, with 0.7.0 second. All four promises held, no cheater passed, and the host took under 0.1%.

| 0.7.0; 27f4e620 | Missed in a million | With a majority | p99, ms | Hinted provable confirmed, % | Coordinators' cost |
|---|---|---|---|---|---|
| `bad-night --scale 0.05` | 156,969; 1,032 | 118,948; 0 | Endless; 586 | 85.29; 99.55 | 7,398; 6,088 |
| `greedy-tenant --scale 0.04` | 0; 0 | 0; 0 | 185; 146 | 98.26; 98.42 | 2,441; 2,463 |

In that `bad-night` verdicts paused for 16.4 s with 0.7.0, and 0.65 s with 27f4e620. The cause was not looked for, and one run proves no gain.
The greedy tenant raised the others' p99 by up to 245 and **163 ms**, against a mark of 20, at load averages of 15 to 51.

**Still to be run on quiet cores: `failover` to its end, `greedy-tenant` and `bad-night`.**

40480875 then took turns with 0.7.0 on 32 cores of their own. Every run kept the four promises, and neither scenario shows a gain.

| | 0.7.0 | 40480875 |
|---|---|---|
| `failover`, 53,500 to 56,500 in flight: missed in a million | 93,844, 859,698, 61,473 | 853,234, 234,951, 31,485 |
| Its wait for the host's cores, which the misses follow, % | 20, 44, 16 | 38, 17, 11 |
| `greedy-tenant --scale 0.04 --seconds 84`, on a quiet host: the others' largest rise at p99, ms (mark 20) | 13.0, 22.7, 22.6 | 28.5, 29.0, 16.2 |

## What stands in the way

One profile each, by `perf`, with the generated JSON, on the crowded machine:

| Share, % | 1,500 a second: 815 µs | Full: 327 µs |
|---|---|---|
| Reports' signatures: the sum; the square roots and hashes | 14; 5 | 16; 11 |
| The verdict's signature | 3.5 | 7 |
| The judge | 5 | 10 |
| Picking and aiming | 4.5 | 9 |
| The rest of asks, opening and signing | 15 | 21 |
| Roll calls | 8 | 6 |
| Reading streams | 6 | 3 |
| The ledger's client, and the mark's sync | 9 | 2 |
| Heartbeats and route tests | 6 | 2\* |
| The scheduler | 9 | 1\* |
| All else | 15 | 12 |

- **When full, no one part is left.** Curves and their hashes are 36%, all inside the library, and the judge's results are fixed. 1.5 times the rate needs a further 23% off, which is nearly as much as all picking, roll calls, streams and the judge's figures together.
  The library changes to Pippenger's method too early for 128-bit weights, but a count of its additions says that choosing better would give 1.5%\*. The real lever is fewer square roots or fewer signatures: [both were turned down](#what-they-risk-and-what-was-turned-down).
- **Half at 6,000 a second is 277, about what a full coordinator costs.** That needs full batches at a third of the load, and so a period of 10 ms or more\*.
- **At a light load the rest is waking, and cold caches.** A turn still takes about 24 wakings. On one core the same build cost 607 and 567, against 703 and 675 on four, so lowering `GOMAXPROCS` while the load is light could give 15%. An ask's p99 rose from 6 to 16 ms.
- **Heartbeats are the next lever in a real cluster.** In `three-sites --scale 0.1`, six coordinators took 4.4 cores and the busiest 1.3, so those with few checks take about 0.4 each\*. Reading beats in turns would put up to 3 ms of noise
  into the search for slow clocks, unless each had the kernel's stamp. Until then the cure is fewer coordinators.

## A model's trials of 0.7.0

These were made with throwaway patches and an early form of the driver.

### The problem

Two rounds of trimming did not move the coordinators' 900 µs a check. The whole lab could not fill a coordinator, so the trials gave one real coordinator four cores of a crowded Xeon,
a real replica, 400 stand-in verifiers at their distances, new subjects and 5.3 reports a check. Variants alternated. The machine's speed moved by a third, so trust the ratios.

The same code cost 974 at the real runs' load and 261 when it was full. Work is served as it arrives, in small batches on half-idle cores, and a saving only makes the batches smaller.
The guess that some step was simply too dear was wrong.

| Seven rounds each | Checks a second | Median | Range | Ask, p50/p99 ms | Submit |
|---|---|---|---|---|---|
| 0.7.0, as in real runs | 1,500 | 974 | 727–1,022 | 0.2/3 | 9/31 |
| 0.7.0, half loaded | 6,000 | 471 | 421–523 | 0.3/3 | 10/33 |
| 0.7.0, full | 15,100 | 261 | 231–313 | 9/22 | 38/63 |
| Steps 1 to 3 below | 16,000 | 226 | 208–263 | 6/15 | 26/50 |
| **Steps 1 to 5** | 16,000 | **202** | 179–219 | 5/16 | 20/47 |
| Steps 1 to 4, and vector code | 16,000 | 185 | 160–203 | 4/14 | 19/42 |

A repeat gave 1,068, 511, 253, 231 and 202. A third set gave 1,090, 539 and 279 for 0.7.0, and 619, 320 and 215 for steps 1 to 5. So 100,000 a second would take 20 cores\*.
The margin is thin: in the slowest minutes the design cost about 260.

The steps were these.

1. **Turns.** A timer starts one every 2 ms. One core reads every busy socket, then saves, calls the roll, answers asks, signs and judges. If it overruns, another core takes the next turn.
   `SO_RCVLOWAT` keeps streams from waking anyone, their readers are coroutines, and the roll calls' socket leaves Go's poller. A check waits about 6 ms longer.
2. **Few, full coordinators,** at about 4,000 checks a second for each core. A full one-core coordinator cost 208, against 284.
3. **Trims:** `json`, `gc`, `sign`, `aim` and `tests`, below.
4. **Regions dealt to coordinators,** as a client's preference. Batches then share keys, and roll calls fall from 3.7 to 2.3 a check. The driver only emulated this, and it may cost the nearest zone.
5. **`xs`:** provers send each signature's x, which saves a square root. It needed an `unsafe` cast.

### The split and the roofline

| One profile each | 0.7.0, 1,500 | 6,000 | Full | Design, 16,000 | Floor\* |
|---|---|---|---|---|---|
| Fixed: route tests | 28 | 10 | 4 | 2 | 0 |
| Fixed: heartbeats, other | 15 | 5 | 2 | 2 | 1 |
| Reports' signatures | 117 | 123 | 86 | 45 | 35 |
| Verdict's signature | 21 | 31 | 21 | 24 | 17 |
| Judge | 49 | 32 | 28 | 25 | 21 |
| Picking, aiming | 33 | 25 | 20 | 17 | 5 |
| Token, passes, subject's key | 28 | 22 | 20 | 18 | 11 |
| JSON | 61 | 43 | 25 | 8 | 3 |
| Roll calls | 83 | 49 | 17 | 10 | 7 |
| Streams, ledger's client, mark | 152 | 72 | 14 | 17 | 10 |
| Admission, metrics, records | 93 | 60 | 27 | 26 | 5 |
| Scheduler, waking, collector | 176 | 31 | 6 | 7 | 0 |
| **All** | **856** | **503** | **271** | **201** | **115** |
| Of that, system calls | 141 | 67 | 16 | 14 |  |
| Wakings a check | 20 | 3.2 | 0.06 | 0.3 |  |

Checking a signature takes 23 in one check's batch, 17 in eight checks' and 12 in 32. Of that, 4 is the square root.

An idle coordinator takes 0.13 cores with 400 verifiers and 0.25 with 1,000, which at 10,000 a second is 3 and 10 µs. With 1,000, separate runs cost 277, 218 and 266, against 261, 236 and 254.
The third was full, and refused 1,416 asks.

### Each lever

Ratios are medians of eight paired rounds. Under 4% is noise.

| Lever | Alone, at 6,000 | Left out of the design, at 12,000 |
|---|---|---|
| `turns=2000` | **0.78** | **1.35** |
| `turns=1000`; `turns=4000` | 0.88; 0.69 |  |
| `turns=2000,hold=3000`: judging waits while the roll call is out | 0.72 | 1.01, for `hold` |
| `json`: no reflection, the same bytes | 0.96 | 1.10 |
| `deal=6`: regions dealt to coordinators | 0.98 | 1.13 |
| `xs`: provers send each signature's x | 0.99 | 1.10 |
| `gc=400` | 0.98 | 1.06 |
| `tests=6`: doubts cause fewer route tests | 1.03 | 1.04 |
| `sign`: expanded key, nonce from SHA-256 | 1.00 | 1.03 |
| `aim`: a second look is aimed once | 0.99 | 1.03 |
| All | **0.53** | 1.57, for all |

In the whole lab, on 32 cores of their own and in turn, `gameday --scale 0.25 --seconds 27` gave these with steps 1 and 3:

|  | Coordinators, µs | Replicas, µs | p99, ms |
|---|---|---|---|
| 0.7.0 | 1,203, 1,218, 1,252 | 459, 524, 544 | 334, 78, 77 |
| The prototype | 919, 941, 927 | 490, 462, 498 | 70, 113, 68 |

### What they risk, and what was turned down

The order of calling, judging, saving and signing did not change. With steps 1 and 3 the outside check's `three` held all four promises, and the driver found no wrong verdict.

- Turns lengthen a call's measured round trip, so a clock's loss must be a few milliseconds larger to be proven.
- The trial's turns did not switch off at low rates, and lacked the release of idle streams, the silence timeout, IPv6 and fake time. A stream's first authorization could block a turn.
- `tests=6` relies on other coordinators to find a doubted route within 4 s. Alone it takes 24.
- `sign` is valid, deterministic Ed25519, but not with RFC 8032's nonce. For that and for `xs`'s cast, neither is to be built. They were worth about an eighth together.

| Lever | Gain | Why not |
|---|---|---|
| Our vector code | 31, or 17 over `xs` | Ours to maintain |
| An AVX-512 library | Unmeasured | The one found, `narya-ed25519`, calls itself alpha, and could not be fetched |
| ES256 | None | Signing takes 36, against 17 |
| 64-bit batch weights | 2% | **Weakens** a forgery's odds to 2⁻⁶³ |
| MACs for reports | 45\* | **Weakens** offline verification |
| Resting the streams of other coordinators' regions | 4 to 10\* | **Weakens** evidence of cuts and clocks |
| One signature for a verifier's batch | 25\* | Larger records |
| A binary stream; no allocation | 5\*; 13\* | Little is left |
| Timer slack of 1 ms | 2% | Longer waits |

### The driver

`regionlab coordinator` ([how to use it](../docs/lab/studies.md#a-coordinator)) differs from the trials' form in three ways. Each program gets a cluster of its own, since in a shared one the
earlier release would keep the later one's formats off. A refused check waits 100 ms before another takes its place: without that, a first run on crowded cores
met 13,814 refusals beside 8,100 checks, and served fewer when `full` than at 6,000 a second. And the switch for levers and the emulated dealing of regions are gone.

A first run, before any speed work, gave 992 µs at 1,500 a second, and 264 µs at 14,900 a second when full, which agrees with the trials.
