# Release 0.9.0 beside 0.8.0, on one machine

Measured by one engineer, a model. Every run is here, in its order. None confirmed a cheater or broke a promise.

The mark was that four scenarios are no worse than with 0.8.0. **Their waits are longer, so it is missed.** Confirmed shares are the same, and so are misses but for one run of `zone-returns`.
In three of them, most of the longer wait is [the attested commit](attested-commits.md). That keeps returned verdicts through a force, so it stays, and these runs changed no code.

## Method

Each of three sets had a virtual machine of 32 cores that ran nothing else. 0.8.0 (b10bdfe9) and the new side took turns three times, 0.8.0 first and with no warm-up. The new side's lab ran both:

    bin/regionlab run SCENARIO --program PROGRAM --out DIR

`thin-ledger` had 26 cores, while `zone-returns` ran on the other six. The other two had all 32. Waits and CPU are at the peak, and "outside faults" is [as before](performance-0.8.0.md#method).
cbf76e24 has [vouchers](attested-commits.md#vouchers), which a46bfe66 deleted. 13fd91ce adds a change to catching up. Later commits were not measured here.

## Three data centres

| `three-sites --scale 0.1 --seconds 25` | 0.8.0 | 13fd91ce |
|---|---|---|
| The host took, % | 0.2, 0.1, 0.3 | 0.0, 0.1, 0.1 |
| Missed in a million | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 48.9, 47.7, 48.6 | **58.5, 58.7, 58.6** |
| p99, ms, against a mark of 100 | 102.2, 100.7, 101.5 | **112.0, 112.0, 112.5** |
| The stage `attest` at p50, ms | | 10.2, 10.3, 10.2 |
| Provable confirmed, % | 98.19, 98.51, 98.40 | 98.48, 98.48, 98.55 |
| Coordinators, µs a check | 2,192, 2,150, 2,198 | 2,018, 2,064, 2,044 |
| Replicas | 1,502, 1,377, 1,400 | 1,520, 1,562, 1,534 |
| Cores of both | 6.63, 6.33, 6.45 | 6.35, 6.51, 6.42 |

The 10 ms more are one round trip to the nearest other data centre, for the note of the commit.

## Five small verifiers

| `hot-five-small` | 0.8.0 | 13fd91ce |
|---|---|---|
| The host took, % | 0.1, 0.0, 0.1 | 0.1, 0.1, 0.0 |
| Missed in a million | 0, 0, 0 | 0, 0, 0 |
| p50 outside faults, ms | 51.0, 50.2, 51.1 | **60.2, 56.9, 53.4** |
| p99 outside faults, against 100 | 79.0, 84.2, 88.0 | **111.2, 103.0,** 96.2 |
| p99 with the faults | 94.0, 92.5, 92.7 | 114.0, 104.7, 99.7 |
| The stage `attest` at p99, ms | | 6.2, 5.5, 5.0 |
| Confirmed outside faults, % of the provable | 96.8, 96.9, 96.1 | 96.8, 96.8, 96.9 |
| In all, of those that the working verifiers could prove | 96.1, 96.1, 95.4 | 96.0, 96.1, 96.1 |
| Coordinators, µs a check | 573, 572, 577 | 597, 588, 574 |
| Replicas | 120, 116, 117 | **141, 141, 140** |
| Cores of both | 12.45, 12.37, 12.47 | 13.25, 13.08, 12.82 |

`attest` takes about 1 ms at the median here, so it is only a part of the longer wait. The rest, and the replicas' fifth more CPU, were not traced.

## A thin link, and a zone's return

| Both at once | 0.8.0 | cbf76e24 | 0.8.0 again | a46bfe66 |
|---|---|---|---|---|
| The host took, % | 1.7, 0.9, 0.1 | 0.7, 0.3, 0.1 | 0.4, 0.1, 0.0 | 0.4, 0.1, 0.0 |
| **`thin-ledger`** | | | | |
| Missed in a million | 318,002, 315,002, 315,235 | 313,950, 306,626, 312,221 | 317,063, 319,649, 319,210 | 293,960, 318,274, 310,958 |
| Verdicts a second at the peak | 4,424, 4,465, 4,464 | 4,458, 4,573, 4,442 | 4,388, 4,466, 4,475 | 4,632, 4,414, 4,461 |
| A submission's p50, ms | 74, 79, 70 | **139, 182, 174** | 92, 78, 71 | **455, 140, 176** |
| Its p99 | 113, 122, 97 | **247, 404, 323** | 284, 120, 102 | **670, 328, 346** |
| Confirmed, % of the provable with a verdict | 99.4, 99.6, 99.6 | 99.5, 99.6, 99.6 | 99.5, 99.6, 99.6 | 99.6, 99.6, 99.6 |
| Cores of coordinators and replicas | 5.22, 4.84, 4.85 | 5.14, 4.87, 4.80 | 4.80, 4.57, 4.66 | 4.04, 4.82, 4.63 |
| **`zone-returns`** | | | | |
| Missed in a million | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, **2,787,** 0 |
| p50, ms | 145, 147, 144 | **205, 195, 203** | 147, 144, 146 | **249, 233, 246** |
| p99 | 713, 700, 775 | 572, 560, 592 | 655, 664, 630 | **688, 777, 745** |
| p99 outside faults | 227, 216, 207 | **316, 300, 298** | 292, 242, 208 | **375, 495, 377** |
| The pause at the cut, ms | 764, 734, 793 | 556, 554, 570 | 668, 709, 708 | 621, 709, 701 |
| Provable confirmed, % | 96.6, 97.2, 97.2 | 97.1, 97.2, 97.0 | 97.0, 97.8, 97.4 | 97.0, 97.0, 97.4 |
| Cores of coordinators and replicas | 2.41, 2.40, 2.34 | 2.48, 2.49, 2.41 | 2.32, 2.24, 2.22 | 2.37, 2.36, 2.27 |

`thin-ledger` asks for twice what its link carries, so it must refuse many. In every run 100.00% of challenges got a verdict. [The 81% on four cores](lanes.md#thin-and-full-links) did not show again.

**One run of `zone-returns` missed 17 checks of 6,100.** They got no challenge, and were due outside the fault. The logs were not kept, so the cause is not known.

### Which change lengthened the waits

The first guesses were lanes on a full link, and admission's slack. Both were wrong. These are a46bfe66 with one line changed for each part, in one run each, between the second set's runs.
`thin-ledger` had `--seconds 29`, so its misses do not compare with those above. The host took 0.1 to 0.9%. `zone-returns` missed none.

| | `thin-ledger`: missed in a million | A submission's p50 and p99, ms | `zone-returns`: p50 and p99, ms | Its pause, ms |
|---|---|---|---|---|
| Lanes open only from 20 MB a second | 457,863 | 185, 401 | 252, 651 | 591 |
| No attested commit, which is unsafe | 453,639 | **95, 137** | **143, 551** | 588 |
| No slack | 459,783 | 217, 464 | 248, 668 | 637 |
| All three | 458,148 | 96, 156 | 138, 555 | 579 |

Without the attested commit, the waits are near 0.8.0's. In `zone-returns` the stage `attest` takes 71 to 78 ms at the median, beside a majority's 79 to 88.
In `thin-ledger` it takes 35 to 157 ms, probably since its messages wait in the full link's queue as entries do. Vouchers took back about 40 ms of the 100 in `zone-returns`, though in another set.
