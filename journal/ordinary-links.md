# Evidence for ordinary bettors

A model that played a sportsbook's engineer tried 0.7.0. No phone and almost no home was CONFIRMED. At the one limit that phones need, a VPN from Dallas passed in Denver.
It would have bought a detector of tunnels. Nothing here loosens CONFIRMED or changes how a distance is judged.

## The maps

| Map | From |
|---|---|
| `wired` | Assumed: 1 to 4 ms, and up to 1 more |
| `cable` | That model's assumption, fitted to two wired homes in Chicago (a least of 4 ms and a usual 8), with 4 ms of Wi-Fi added |
| `5g` | Its summary of 284 traces of one carrier, from cars. The second fastest of 3, 10 and 32 pings was 16, 10 and 5 ms over the run's fastest. A uniform 20 ms and an exponential 10 give about 18, 10 and 5 |

The lab draws each round trip's jitter by itself. The real pings were 200 ms apart, and probes that follow one another at once will share more of theirs. Routes have the lab's stretch of
1.75 to 2.5, where real data centres 100 to 300 km apart had a median of 5.2. That model's trials with real routes needed a limit of 3,050 km on cable, and refused 83% of VPN users from 150 to 700 km.

## Patience

| Where the allowance travels | Outcome |
|---|---|
| A longer budget for all | That model's patch of 0.7.0: about ten probes, 230 km less for homes, and 0.2 to 0.4 s more for every browser |
| In the hello | No format changes. But a cheater would take 32 probes against a limit that honest people meet with three. Not built |
| **In the pass** | Chosen. It had one free flag, and the allowance takes the lowest 5 bits of the needed round trip |

A prover cannot tell when to stop from its own clock, which pairs the two directions differently from the verifier's. So the pass gives each verifier the round trip at which its own disc is within `near_km`.
It ends there, and the prover stops the rest once two have. Two whole discs are what the judge needs at worst. A prover that may be CONFIRMED still gets the usual 20 ms, however generous the limit.

`regionlab run tunnels` for 100 s, on two cores of a shared machine with no stolen time, with the planned fleet. These are all the runs of that length. One of 40 s gave 1,033 km and 82% on cable.

| Map | Patience | Honest checks | Median, km | 98th percentile | VPN refused: to 150 km | to 700 | to 1,500 | Median wait, ms | Missed |
|---|---|---|---|---|---|---|---|---|---|
| `cable` | none | 1,943 | 1,539 | 2,295 | 40 of 191 | 468 of 596 | 634 of 634 | 125 | 0.4% |
| `cable` | 2 s | 1,239 | 1,030 | 1,691 | 21 of 112 | 281 of 341 | 374 of 374 | 1,315 | 10.6% |
| `5g` | none | 1,943 | 3,743 | 5,118 | 11% | 41% | 88% | 238 | 1.4% |
| `5g` | 2 s | 1,239 | 2,615 | 3,714 | 11% | 50% | 96% | 2,072 | 17.2% |

Every residential proxy was refused. The 400 verifiers left the two cores 83 to 97% full, which is the likely cause of the misses. With five verifiers none of 2,900 checks was missed.

Patience takes a third off the bound, but **by itself it refuses few more VPN users**: 82% against 79%, which is within the runs' noise. A cheater's jitter goes too. We had expected more.
The limit for each kind of network does most of the work: without it, homes would have the 5,118 km that phones need.

Five verifiers around Colorado, on `cable`, 580 checks each:

| `near_km` | Patience | `near` | Median wait, ms | p99 | Verifiers' CPU for a check, ms |
|---|---|---|---|---|---|
| 1,800 | none | 4% | 133 | 187 | 3.1 |
| 1,800 | 2 s | 77% | 1,044 | 1,363 | 6.7 |
| 2,500 | 2 s | 100% | 170 | 690 | 3.4 |
| 3,500 | 2 s | | 136 | 195 | 3.0 |
| 0 | 2 s | | 1,064 | 1,373 | 6.5 |

We had thought that only those who are refused would wait. But the judge uses the discs' overlap, which with one verifier inside is some hundred km tighter than the second disc. So a bettor near the limit
passes, and yet waits for every probe. To stop sooner, the prover would need the judge.

## The gap

The report gives the kernel's least round trip on the connection, which the verifier already read for its stamps. The verifier keeps the least itself, since the kernel forgets it after five minutes.

| Option | Outcome |
|---|---|
| Compare each probe with its own acknowledgement | Not built. A proxy's kernel may hold an acknowledgement for 40 ms, and then sends it with the answer. Only a connection's first packets are sure to be acknowledged at once |
| The least gap of all verifiers | One liar would hide a proxy |
| The median | A cheater could withhold the wider ones, and jitter would count more |
| **The second least** | Chosen. Withholding can only widen it |
| No doubt if there is no gap | A cheater would use UDP. So a missing gap is a doubt, and the limit is only for browsers |
| Always report it | Every browser's record would grow, and 0.7.0 could not read it. Only an ask with a limit pays |

`CHECKS=100 node --test sdk/typescript/build/link.test.js` ran Chromium, the cluster and the proxy on two cores, with a limit of 8 ms. Every other check had new connections. It was run once.

| Way | Doubted | Gaps, ms |
|---|---|---|
| Straight | 1 of 100 | 0.4 to 8.7 |
| A SOCKS proxy, 10 ms away | 100 of 100 | 10.8 to 20.1 |

The honest gaps there are the browser's waits for a core. **An honest link with jitter was not measured**: the lab's relay is itself a proxy, and the kernel had no `netem`. That model's mock gave up to 1.3 ms on cable and 5.6 on a phone.
A plain check compares the second fastest of three with TCP's fastest of more, so expect several ms more. A patient check with a limit on the gap makes at least eight probes for that reason.

## What plain checks pay

A few tests of fields that are zero. Their passes, reports and records are the same bytes. Three runs in turn on a crowded machine, before and after patience and the gap:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkServe`, 300 a second, µs of CPU | 317, 303, 365 | 316, 295, 359 |
| `BenchmarkDecide/16`, µs | 98, 95, 105 | 106, 121, 80 |

The noise would hide a tenth. A verdict with a device and a doubt is longer by its list of doubts.

Another engineer (a model) ran them again on quieter cores, before (the parent of b38c650b) and after (988d12e8), in turn and always in that order:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkDecide/16`, µs, with 53 allocations in both | 121, 110, 102, 107, 113, 116 | 115, 109, 107, 96, 107, 121 |
| `BenchmarkServe`, 1,000 a second, µs of CPU | 217, 220, 214 | 225, 224, 221 |

The judge costs the same. **The verifier took 2 to 4% more in all three pairs**, which was not traced.
