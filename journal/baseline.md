# The baseline, and release 0.1.0 beside it

The baseline is commit 754d95a, the first with one check working end to end. The later version is 6f0c086. They ran
alternately on an otherwise idle 32-core AMD EPYC guest, with all 400 verifiers:

    bin/regionlab run kickoff --scale S --seconds T --out DIR    # 0.125 and 0.25 for 20 s, 0.5 for 25 s

Every run is here, in order. None confirmed a cheater or broke a promise. "Host wait" is the seconds that the guest's cores
waited for its host's over the three runs of that row's turn. CPU is µs a check at the peak.

| Due a second | Version | Host wait | Verdicts a second | p50 ms | p99 ms | Confirmed, all honest | Hinted, provable | Verifiers | Coordinators | Replicas |
|---|---|---|---|---|---|---|---|---|---|---|
| 2,259 | Baseline | 219 | 1,680 | 1,294 | 1,807 | 29.9% | 45.8% | 4,913 | 2,146 | 989 |
| | Later | 17 | 2,255 | 35 | 56 | 64.5% | 98.8% | 2,537 | 985 | 522 |
| | Baseline | 10 | 2,258 | 23 | 48 | 60.2% | 92.3% | 3,561 | 1,613 | 1,010 |
| | Later | 3 | 2,255 | 34 | 55 | 64.8% | 98.9% | 2,337 | 913 | 486 |
| | Baseline | 4 | 2,256 | 22 | 47 | 60.4% | 92.7% | 3,385 | 1,567 | 1,032 |
| | Later | 1 | 2,255 | 34 | 55 | 64.9% | 99.0% | 2,220 | 883 | 468 |
| 4,509 | Baseline | 219 | 3,673 | 1,221 | 1,457 | 33.8% | 52.2% | 3,022 | 1,298 | 437 |
| | Later | 17 | 4,504 | 40 | 61 | 63.8% | 98.6% | 1,898 | 664 | 308 |
| | Baseline | 10 | 4,503 | 82 | 127 | 42.8% | 66.3% | 2,713 | 1,152 | 428 |
| | Later | 3 | 4,503 | 39 | 61 | 64.1% | 98.9% | 1,806 | 631 | 293 |
| | Baseline | 4 | 4,532 | 58 | 105 | 44.3% | 68.6% | 2,662 | 1,147 | 461 |
| | Later | 1 | 4,502 | 40 | 93 | 64.1% | 99.0% | 1,789 | 630 | 284 |
| 9,022 | Baseline | 219 | 4,023 | 7,950 | 9,778 | 25.8% | 39.8% | 2,829 | 1,391 | 318 |
| | Later | 17 | 9,014 | 61 | 112 | 64.3% | 98.7% | 1,348 | 430 | 148 |
| | Baseline | 10 | 5,772 | 4,204 | 5,441 | 30.9% | 47.8% | 2,258 | 1,039 | 225 |
| | Later | 3 | 9,025 | 54 | 90 | 64.4% | 98.8% | 1,344 | 433 | 158 |
| | Baseline | 4 | 5,332 | 4,472 | 6,415 | 30.6% | 47.2% | 2,410 | 1,122 | 267 |
| | Later | 1 | 9,026 | 50 | 77 | 64.4% | 98.9% | 1,304 | 433 | 158 |

The highest of these rates that the baseline held within 100 ms is 2,259 a second, and the later version 9,022.

These short runs flatter the tail. The whole 75 s of `kickoff --scale 0.5`, alternately, before and after the extra probes:

| Commit | Host wait | p50 ms | p99 ms | Hinted, provable |
|---|---|---|---|---|
| 0e61108 | 267 | 104 | 777 | 85.4% |
| 34ea073 | 115 | 83 | 197 | 98.0% |
| 0e61108 | 37 | 54 | 108 | 95.1% |
| 34ea073 | 7 | 59 | 105 | 98.7% |
| 0e61108 | 8 | 50 | 92 | 95.3% |
| 34ea073 | 2 | 56 | 102 | 98.8% |

On a quiet host the later commit gains 3.5 points of confirmations and loses about 9 ms at p99, which takes it over the limit
on this machine. A smaller `probeBudget` [did not help](hot-verifiers.md#a-third-core). [kickoff.md](kickoff.md) has the later runs.

## What the comparison does and does not show

- **Each version ran with its own lab,** and the baseline's was a large part of its trouble: its link shared cores with the
  nodes and ran late, which costs confirmations and queues provers. The CPU columns are the product's own gain. The wait and
  the share are the product's and the lab's together.
- **At low load the baseline is quicker,** 22 ms against 34 at the median. Batches, verifiers' turns and extra probes buy
  CPU and confirmations with time that the 100 ms limit leaves spare.

## Steps between

`kickoff --scale 0.5`, medians of three runs on an idle guest.

| Commit | Change | Verdicts a second | p99 ms | Hinted, provable | Verifiers | Coordinators |
|---|---|---|---|---|---|---|
| af26b58 | [Batches](batching.md) | 7,256 | 2,925 | 60.0% | 2,082 | 476 |
| 0e61108 | [Verifiers' turns](verifier.md), [the link's own cores](link.md) | 9,028 | 79 | 95.4% | 1,310 | 438 |
| 6f0c086 | [More probes for marginal proofs](probes.md) | 9,025 | 90 | 98.8% | 1,344 | 433 |

I had taken the last 4.6 points at 0e61108 for poor picking. Judging each miss again with ideal round trips showed that
picking lost 0.4, and that the rest went to a few microseconds of jitter and kernel time.
