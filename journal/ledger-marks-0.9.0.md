# The ledger's marks for 0.9.0, on eight machines

## The questions, written before the runs

On one machine TCP meets no delay of its own, and the driver plays a quarter of the load. Five replicas and three machines for the load, with 8 cores each, are the fewest that play all of it.

1. Do links with several lanes keep every follower current at 100,000 a second, and through the loss of the leader's zone?
2. On those links, does the chain or do two branches miss fewer?
3. With duplicates kept out of the log, do 200 tenants still halve the rate?
4. Which refusals are left, and does the new admission end them?

## The marks

The runs were a model's. The figures of record are of b1e5f447, in turn with 0.8.0, three runs each. The release differs from that build by [one revert](#what-failed), among later fixes, and was not run here.

| At 100,000 a second, through the loss and return of the leader's zone | Mark | 0.8.0 | b1e5f447 | |
|---|---|---|---|---|
| The herd: missed in a million | A median of 100, and no run over 10,000 | 509,902, 498,470, 194,107 | 0, 0, 0 | Met, but 1cf12a14 had just missed 0, 0 and **48,469** |
| 200 tenants | The same | 384,972, 556,833, 272,613 | **67,252, 13,100,** 0 | **Missed.** 1cf12a14 missed 422,817, 33,329 and 86,156 |
| With no fault, seconds for which a follower was 250 ms behind | 1 | 0 to 5.3 | 0 to 0.5 | Met. Earlier builds had up to 3.8 on worse hosts, and one on the chain 5.7 |
| Seconds to catch up | 25 | 15, 20, and over 25 in four | **Over 25 in all six** | **Missed** |
| A duplicate's bytes in the log | None | | 0 | Met |
| A duplicate's CPU, on all replicas | A first save's | | 29 µs against 159, in one pair of runs of 1cf12a14 | Met |
| Hosts took of the worst replica's machine, % | | 46 to 74 | 49 to 65 | |

Two other marks are **missed:** [the whole `herd` and `many-tenants`](where-the-time-goes.md#the-fifth-table) miss far more than 100 in a million, though no challenge expired, and [four smaller scenarios](performance-0.9.0.md) wait longer than with 0.8.0.

The questions' answers:

1. Lanes alone did not. 68621cef missed 4,664 and 55,140, where 0.8.0's one run on those machines missed 2,883.
2. Neither clearly. The chain missed 1,660, 83 and 32,441, and two branches 38,858, 2,776 and 0. [The branches were kept](chain.md).
3. Not for good. In the worst run of record, the slowest second at the peak saved 65,607.
4. Those that follow a starved machine, or a leader that is alone in its zone. The new admission does not end them.

## What stands in the way

- **A starved follower that the majority needs.** From the cut until the zone has caught up, every save needs all three of the other replicas. Hosts took 54 to 65% of one of them in 1cf12a14's last run with 200 tenants, and in all three of b1e5f447's.
- **Catching up yields to late saves.** Beside such a follower saves are often late, so it took over 25 s in every run of record. That prolongs the time with no follower to spare. On the first machines, builds with lanes took 6 to 17 s.
- **A starved load machine.** In 1cf12a14's runs that missed 33,329 and 48,469, the ledger was idle, and one load machine lost about 60% to its host.
- **A leader that is alone in its zone.** In the run that missed 422,817, replica 3 led. A few coordinators' backlogs turned into repeats, and admission refused 90% of asks for 5 s. Of four runs of new code in which it led during the cut, three missed over 10,000. This bug is open, and has no test.

## What failed

b1e5f447 tried to keep the window of such a coordinator open. Counting every repeat towards the window caused elections on thin links in the simulation. The milder form that was measured here showed no gain of its own, and replica 3 led in none of its runs. It was reverted.

## Every run

Runs are in their order. All 52 read back every verdict as it had been returned. The replicas are in three zones 10, 11 and 19 ms apart, and replica 3 is alone in its zone.
A run takes 47 s, and the leader's zone is paused from second 14 to 22. With 200 tenants, a quarter of the saves that are 100 ms late are repeated.
"Leader" is the leading replica at seconds 12, 20 and 35. "Behind" is how long a follower was over 250 ms behind with no fault.

| Build | What it has |
|---|---|
| a9be3d41 | This release's fixes, before the work on speed |
| 68621cef | [Lanes](lanes.md), and [joined duplicates](repeats.md) |
| The chain, two branches | One build, with [either shape](chain.md) |
| Slack, warm lanes, fewer keys | One change each, on the chain: to [admission](slack.md), the links and the index |
| 2bc6699f | Branches, [vouchers](attested-commits.md#vouchers) and slack |
| 69311664 | Also an applier that does not wait |
| 1cf12a14 | Later fixes |
| b1e5f447 | No vouchers, and the window that was reverted |

### The first machines

| Build | Case | Missed in a million | Before the fault | During | After | Leader | Behind, s | Caught up, s | Replicas, µs a save | Hosts took of replicas, % | Of load machines |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 68621cef | Herd | **4,664** | 48,160 | 72 | 0 | 1, 3, 3 | 0.0 | 10.3 | 81.8 | 42, 1, 17, 29, 16 | 19, 33, 11 |
| 68621cef | 200 tenants | **55,140** | 346,986 | 86,653 | 3,622 | 1, 2, 2 | 0.3 | 17.3 | 116.4 | 54, 1, 25, 24, 5 | 32, 12, 19 |
| 0.8.0 | Herd | **2,883** | 0 | 14,940 | 0 | 1, 2, 2 | 0.0 | 24.1 | 74.0 | 33, 1, 16, 18, 7 | 10, 26, 16 |
| a9be3d41 | 200 tenants | **79,016** | 381,944 | 56,826 | 51,730 | 1, 2, 2 | 2.0 | Over 25 | 147.9 | 24, 1, 26, 14, 17 | 8, 16, 11 |
| Two branches | Herd | **38,858** | 0 | 19,357 | 58,263 | 1, 3, 4 | 0.0 | 17.3 | 76.6 | 20, 4, 25, 16, 13 | 10, 8, 35 |
| The chain | Herd | **1,660** | 0 | 0 | 2,752 | 1, 5, 2 | 0.0 | 9.1 | 76.1 | 20, 3, 19, 25, 12 | 20, 45, 27 |
| Two branches | 200 tenants | **2,776** | 5,327 | 11,712 | 0 | 1, 2, 2 | 0.0 | 7.4 | 86.2 | 2, 2, 26, 13, 15 | 31, 36, 23 |
| The chain | 200 tenants | **83** | 860 | 0 | 0 | 1, 2, 2 | 0.2 | 5.6 | 87.8 | 21, 1, 16, 20, 11 | 7, 27, 20 |
| Two branches | Herd | **0** | 0 | 0 | 0 | 1, 2, 2 | 0.0 | 6.4 | 72.0 | 40, 1, 17, 24, 16 | 11, 25, 17 |
| The chain | Herd | **32,441** | 4,129 | 228 | 53,065 | 1, 2, 2 | 0.0 | 15.7 | 70.0 | 54, 2, 38, 13, 14 | 8, 28, 19 |
| Slack | 200 tenants | **8,347** | 67,244 | 9,626 | 0 | 1, 2, 2 | 0.7 | 7.7 | 83.0 | 39, 2, 19, 11, 18 | 11, 44, 11 |
| Warm lanes | Herd | **10,481** | 83,016 | 12,802 | 0 | 1, 2, 2 | 0.0 | 9.2 | 77.7 | 60, 1, 14, 27, 11 | 7, 25, 6 |
| Fewer keys | 200 tenants | **268** | 608 | 1,081 | 0 | 1, 5, 5 | 0.0 | 8.9 | 84.0 | 52, 2, 19, 14, 7 | 3, 15, 9 |
| Slack | Herd | **0** | 0 | 0 | 0 | 1, 2, 2 | 0.0 | 7.8 | 68.5 | 43, 3, 12, 24, 4 | 53, 47, 2 |

### The second machines

| Build | Case | Missed in a million | Before the fault | During | After | Leader | Behind, s | Caught up, s | Replicas, µs a save | Hosts took of replicas, % | Of load machines |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2bc6699f | Herd | **0** | 0 | 0 | 0 | 1, 2, 2 | 0.0 | 18.0 | 80.1 | 3, 18, 9, 55, 24 | 29, 25, 44 |
| 2bc6699f | 200 tenants | **76,021** | 838 | 17,687 | 120,217 | 1, 5, 5 | 1.3 | 24.5 | 89.6 | 10, 19, 4, 63, 32 | 27, 22, 20 |
| 2bc6699f | Herd | **41,847** | 142,882 | 145,416 | 0 | 1, 5, 5 | 1.0 | 18.7 | 75.7 | 13, 19, 5, 63, 27 | 35, 25, 29 |
| 2bc6699f | 200 tenants | **6,933** | 56,082 | 7,869 | 0 | 1, 2, 2 | 0.7 | 24.1 | 97.9 | 10, 11, 41, 65, 6 | 34, 13, 14 |
| 0.8.0 | Herd | **435,935** | 558,681 | 430,269 | 495,742 | 1, 5, 5 | 3.7 | 11.0 | 86.3 | 2, 35, 66, 68, 54 | 47, 5, 20 |
| 0.8.0 | 200 tenants | **203,341** | 24,109 | 371,551 | 214,434 | 1, 5, 5 | 4.0 | 19.2 | 79.9 | 3, 23, 55, 62, 12 | 65, 2, 21 |
| Slack | Herd | **129,354** | 24,913 | 656,464 | 0 | 1, 3, 5 | 5.7 | Over 25 | 67.5 | 6, 10, 56, 69, 31 | 51, 15, 11 |
| Slack | 200 tenants | **5,657** | 6 | 0 | 9,376 | 1, 5, 5 | 1.3 | Over 25 | 77.7 | 2, 19, 46, 70, 2 | 44, 4, 17 |
| 69311664 | 200 tenants | **0** | 0 | 0 | 0 | 1, 5, 5 | 1.7 | Over 25 | 80.3 | 1, 30, 60, 74, 3 | 49, 7, 22 |
| 69311664 | Herd | **0** | 0 | 0 | 0 | 1, 2, 2 | 3.0 | Over 25 | 69.2 | 1, 17, 58, 74, 3 | 30, 32, 25 |
| 69311664 | 200 tenants | **0** | 0 | 0 | 0 | 1, 5, 5 | 0.5 | Over 25 | 77.7 | 2, 24, 54, 73, 1 | 27, 18, 14 |
| 69311664 | Herd | **0** | 0 | 0 | 0 | 1, 5, 5 | 3.8 | Over 25 | 73.7 | 4, 28, 53, 76, 6 | 32, 17, 9 |

### The third machines

"Once" and "Twice" send each save once or twice, at 40,000 a second with no fault.

| Build | Case | Missed in a million | Before the fault | During | After | Leader | Behind, s | Caught up, s | Replicas, µs a save | Hosts took of replicas, % | Of load machines |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1cf12a14 | Herd | **0** | 0 | 0 | 0 | 1, 5, 5 | 0.0 | 21.8 | 85.4 | 15, 40, 33, 8, 5 | 5, 51, 19 |
| 0.8.0 | Herd | **179,727** | 0 | 411,623 | 166,379 | 1, 5, 5 | 0.5 | Over 25 | 71.2 | 22, 48, 15, 45, 6 | 4, 41, 10 |
| 1cf12a14 | 200 tenants | **422,817** | 60,773 | 799,659 | 435,264 | 1, 3, 3 | 0.0 | Over 25 | 90.5 | 33, 40, 26, 38, 4 | 5, 35, 10 |
| 0.8.0 | 200 tenants | **151,779** | 1,964 | 157,692 | 200,834 | 1, 5, 5 | 0.0 | Over 25 | 84.8 | 34, 37, 10, 11, 2 | 3, 31, 5 |
| 1cf12a14 | Herd | **0** | 0 | 0 | 0 | 1, 5, 5 | 0.0 | 13.6 | 72.9 | 26, 43, 9, 26, 4 | 3, 57, 4 |
| 0.8.0 | Herd | **142,267** | 120 | 619,001 | 37,906 | 1, 5, 5 | 0.0 | Over 25 | 66.5 | 31, 48, 19, 27, 6 | 1, 75, 3 |
| 1cf12a14 | 200 tenants | **33,329** | 120 | 161,902 | 3,495 | 1, 5, 5 | 0.0 | 12.3 | 82.3 | 19, 44, 6, 17, 4 | 4, 61, 4 |
| 0.8.0 | 200 tenants | **351,851** | 362,335 | 631,318 | 323,525 | 1, 5, 5 | 2.2 | Over 25 | 118.9 | 28, 40, 16, 26, 5 | 6, 49, 30 |
| 1cf12a14 | Herd | **48,469** | 0 | 219,667 | 10,123 | 1, 5, 5 | 0.0 | 17.9 | 70.6 | 35, 46, 19, 10, 2 | 2, 59, 39 |
| 0.8.0 | Herd | **159,734** | 16,783 | 431,596 | 123,951 | 1, 5, 5 | 1.8 | Over 25 | 64.8 | 34, 50, 8, 14, 14 | 9, 56, 45 |
| 1cf12a14 | 200 tenants | **86,156** | 0 | 10,777 | 139,399 | 1, 5, 5 | 0.0 | Over 25 | 84.4 | 27, 54, 12, 19, 29 | 2, 54, 16 |
| 0.8.0 | 200 tenants | **254,695** | 18,230 | 541,439 | 245,945 | 1, 5, 3 | 4.5 | 14.7 | 82.5 | 12, 55, 3, 7, 4 | 16, 56, 13 |
| 1cf12a14 | Once | **0** | 0 |  |  | 1, 1 | 0.0 |  | 159.3 | 23, 57, 4, 49, 4 | 19, 42, 12 |
| 1cf12a14 | Twice | **0** | 0 |  |  | 1, 1 | 0.0 |  | 188.1 | 17, 62, 4, 25, 6 | 7, 37, 17 |

### The runs of record

These are on the third machines too. Three more load machines were started by mistake, and the driver did not use them.

| Build | Case | Missed in a million | Before the fault | During | After | Leader | Behind, s | Caught up, s | Replicas, µs a save | Hosts took of replicas, % | Of load machines |
|---|---|---|---|---|---|---|---|---|---|---|---|
| b1e5f447 | 200 tenants | **67,252** | 0 | 669 | 111,316 | 1, 5, 5 | 0.0 | Over 25 | 85.6 | 17, 56, 8, 17, 12 | 13, 48, 12 |
| 0.8.0 | 200 tenants | **384,972** | 17,906 | 653,373 | 426,207 | 1, 5, 5 | 3.5 | Over 25 | 83.6 | 25, 63, 7, 16, 3 | 14, 39, 5 |
| b1e5f447 | Herd | **0** | 0 | 0 | 0 | 1, 5, 5 | 0.0 | Over 25 | 73.1 | 17, 63, 16, 19, 1 | 17, 51, 5 |
| 0.8.0 | Herd | **509,902** | 21,147 | 928,207 | 544,992 | 1, 3, 3 | 5.0 | 15.3 | 64.0 | 26, 74, 30, 26, 11 | 25, 44, 9 |
| b1e5f447 | 200 tenants | **13,100** | 328 | 5,109 | 20,030 | 1, 5, 5 | 0.0 | Over 25 | 87.4 | 14, 65, 18, 13, 6 | 15, 31, 16 |
| 0.8.0 | 200 tenants | **556,833** | 17,838 | 849,374 | 648,483 | 1, 5, 5 | 5.3 | 19.8 | 79.5 | 15, 66, 34, 14, 4 | 11, 17, 9 |
| b1e5f447 | Herd | **0** | 0 | 0 | 0 | 1, 5, 5 | 0.0 | Over 25 | 72.4 | 25, 61, 37, 42, 1 | 13, 33, 12 |
| 0.8.0 | Herd | **498,470** | 23,372 | 734,115 | 587,279 | 1, 5, 5 | 3.2 | Over 25 | 67.2 | 28, 64, 33, 33, 1 | 11, 39, 33 |
| b1e5f447 | 200 tenants | **0** | 0 | 0 | 0 | 1, 5, 5 | 0.5 | Over 25 | 84.1 | 33, 60, 35, 16, 0 | 8, 34, 31 |
| 0.8.0 | 200 tenants | **272,613** | 4,188 | 500,478 | 291,209 | 1, 5, 5 | 0.0 | Over 25 | 84.8 | 32, 53, 29, 21, 1 | 19, 31, 11 |
| b1e5f447 | Herd | **0** | 0 | 0 | 0 | 1, 5, 5 | 0.0 | Over 25 | 72.6 | 35, 49, 34, 11, 3 | 9, 49, 11 |
| 0.8.0 | Herd | **194,107** | 0 | 348,679 | 210,354 | 1, 5, 5 | 0.0 | Over 25 | 68.1 | 33, 46, 27, 9, 9 | 3, 33, 19 |
