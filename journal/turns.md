# How long a verifier may make a check wait

**Problem.** A check waited about 12 ms longer than its flight at the verifiers. Three constants decide that: the longest **turn**
between a verifier's reads of its socket (5 ms), the **budget** for extra probes (30 ms), and the **agreement** of two round
trips that spares a third (20 µs). A throwaway build read them from the environment. Each row is one run.

`regionlab run planned --scale 0.2 --seconds 22`, on an idle 32-core EPYC of family 25, with three lines in the lab's link:

| Turn, budget, agreement | p50, p99 ms | Of provable | The lab's lateness, p99 ms | Verifiers' µs a check |
|---|---|---|---|---|
| 5, 30, 20 | 37, 79 | 97.8% | 0.06 | 2,399 |
| 1, 30, 20 | 31, 66 | 80.1% | 0.58 | 3,218 |
| 1, 30, 60 | 24, 51 | 93.0% | 0.29 | 2,800 |
| 1, 12, 20 | 25, 53 | 93.7% | 0.24 | 2,741 |
| 1, 12, 60 | 24, 50 | 94.4% | 0.20 | 2,664 |
| 1, 6, 60 | 23, 50 | 93.0% | 0.25 | 2,728 |

`--scale 0.45 --seconds 21`, on family 26 with a busy host and six lines:

| Turn, budget, agreement | p50, p99 ms | Of provable | Verifiers' µs a check |
|---|---|---|---|
| 5, 30, 20 | 53, 119 | 98.9% | 1,414 |
| **3, 20, 60** | 38, 85 | 98.7% | 1,468 |
| 1, 12, 60 | 43, 104 | 98.3% | 1,692 |

We chose the middle. It takes 15 ms off the median for 0.2 points and 4% more CPU. Turns of 1 ms (85bb927) are better only while
cores are spare. The effect of the wider agreement on `backbone` was not measured.

## Wrong guesses

- **Turns were worth little.** The first trial, `kickoff --scale 0.5` on family 25, gave 1,531 µs with 5 ms, 1,631 with 1 ms and 1,628 with
  none. The verifiers' cores were full in every run, so the figures could not differ.
- **Shorter turns cost only the verifier.** A verifier that waits for packets is woken by their sender, which in the lab is the link. Its
  lateness then counts as distance. The link now gets a line for each 700 checks a second in place of 1,400, up to the same fifth of the machine.
  That is a gain of the lab's, and none at rates over 8,400 a second.

## Exchanges on one core

The goal was 24,000 a second, from 17,700. In a profile of a saturated verifier, the kernel's sockets take 38%, the sum of a batch 20%, signing 14%
and decompressing three points 12%. Nothing there is waste. Shorter random weights would save 3% and weaken the check. One signature
over a batch of reports would save 13% and make every record larger. Neither was built, and the goal is missed.

## What it did not fix

One machine holds less of the kick-off than it did under 0.1.1: about 8,000 checks a second against 10,800, alternating on a busy host of family 26.
The verifiers' 15 cores fill first. The planned fleet spreads anchors over more towns, and a check has 5.9 verifiers in place of 5.2, so more
processes wake for one packet. A verifier counts time in which it waited for a core as work, and then takes more threads, which may add to it. Letting it stay on
one thread up to 60% of a core in place of 25% gave a p99 of 291 ms against 520 to 739, in one run. The host varied as much as that, so it was not adopted.
It is the first thing to try on a quiet machine.
