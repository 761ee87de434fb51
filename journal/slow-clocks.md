# Finding a slow clock

## The problem

A verifier whose raw clock loses 1% takes 1% off every round trip, and the judge's margin is 0.5 to 1%. The verifier
noticed only if its wall clock parted from the raw one by a ninth, and both usually come from one counter. Beats carry
the raw clock, so a coordinator has a second opinion, blurred by their delay.

## Options

Only the last was built. The figures for the others are arithmetic.

| Option | For and against |
|---|---|
| The verifier compares its raw and wall clocks | Finds 0.3% in seconds, but only where a time daemon corrects the wall clock, and chrony's slew of up to 8% looks the same |
| Compare the first beat with the latest | A route that grows by 80 ms reads as 0.3% for 27 s, and a clock that turns slow after a day is averaged away |
| Bracket the clock between a call and its echo | A proof, whatever the delay. It needs a new beat format or half as many beats again, and 0.3% takes 33 s to outgrow a round trip of 100 ms, and 83 s for 250 ms. It still cannot say which end is wrong |
| **The least lag must rise in four windows in a row, against the fleet's median** | No wire change, and a path's length does not matter. It is statistical, so it was measured |

## Measured

In the simulation of `internal/roster/drift_test.go`, with idle verifiers and uniform jitter. Seconds until one of seven
is set aside, as the median and the worst of 100 seeds:

| Slow by | Jitter 2 ms | 20 ms | 50 ms |
|---|---|---|---|
| 0.1% | Not in 300 | Not in 300 | Mostly not in 300 |
| 0.2% | 26, 29 | 43, 196 | 140, over 300 |
| 0.3% | 25, 27 | 24, 43 | 30, 105 |
| 1% | 23, 26 | 22, 26 | 22, 26 |
| 2% | 6.1, 6.7 | 7.6, 25 | 21, 25 |
| 10% | 1.6, 1.7 | 3.4, 6.0 | 5.5, 6.5 |
| 30% | 1.7, 2.2 | 1.7, 2.2 | 2.1, 4.1 |

False alarms among 400 good verifiers in a simulated hour, one run each:

| | Fixed limits alone | **Also four times the fleet's median deviation** |
|---|---|---|
| Jitter of 50 or 100 ms | 0 | 0 |
| Jitter of 300 ms, as from an overloaded coordinator | 3,325 | 0 |
| Jitter of 50 ms, and the coordinator 1% fast | 0 | 0 |
| The same, 8% fast | 24 | 0 |

So fixed limits fail just when a coordinator is busiest. The price of the second column is the slower finding under
jitter in the first table.

With real processes there was none either: one run of `kickoff --scale 0.4 --seconds 60`, 400 verifiers squeezed onto
eight shared cores, so overloaded that coordinators gave a verifier up for silence 250 times.

A beat costs 0.5 µs more, nearly all of it reading the raw clock, and ending a window for 1,000 verifiers 0.16 ms (AMD
EPYC, shared). That is about 0.002 of a core, where their beats already take 0.54.

## Choices

- **A new verifier, or a new coordinator's fleet, is trusted at once.** Waiting for proof of 0.3% would add 25 s to every
  start and failover. What is known against a verifier does outlive its restart, so a crash loop hides nothing.
- **The median is the reference.** Trusting the coordinator would let one fast machine set the whole fleet aside. A
  slow majority [stops the coordinator](#a-slow-majority).
- Reports are discarded as `clock_jumped`, which every stored record and client already knows.

A queue on one path that grew steadily for four windows was taken for a slow clock, [until 0.8.0](false-alarms.md#a-growing-queue).

## The windows

A beat's lag is the coordinator's `CLOCK_MONOTONIC_RAW` on hearing it, less the clock in it. A queue leaves the least lag alone, and a pause or a new route
raises it once. So a verifier is set aside when its least lag has risen in four windows in a row, and returns after three in which it has not.
Windows of 0.3, 1.2 and 5 s count rises of 25, 15 and 7.5 ms. A good verifier is set aside while most clocks run 0.3% fast or more, for about 2 s at a time if its
path alone has 300 ms of jitter, and for about 30 s if its beats fall seconds behind. That costs only its reports.

## A slow majority

Up to 0.5.1 (8cff8e7d) a coordinator that saw the median fall behind its own clock logged an error, and went on confirming on round trips that might all be short.

| Option | Result |
|---|---|
| Ask the other coordinators or the replicas whose clock is right | Not built. It needs a vote, and gains only the case of a sole coordinator that is fast |
| Void the reports | Signs INCONCLUSIVE for honest provers at a coordinator that is itself wrong. Not built |
| **Each coordinator that sees it answers retry-later** | Built. One fast coordinator steps aside, and slow verifiers stop them all, with no message between them |

Seconds until the doubt begins, for seven verifiers, as the median and the worst of 40 seeds:

| Slow | By | Jitter 2 ms | 20 ms | 50 ms |
|---|---|---|---|---|
| All | 0.3% | 25, 25 | 25, 25 | 25, 30 |
| All | 2% | 6, 6 | 6, 6 | 6, 16 |
| All | 10% | 1.5, 1.5 | 1.5, 3.6 | 4.2, 6 |
| Five | 0.3% | 25, 25 | 25, 35 | 25, 65 |
| Five, by a median that counts the coordinator's own clock (the first try) | 0.3% | 25, 25 | 25, 50 | 70, over 300 |

A queue that grows at the coordinator looks the same, and would turn an overload into an outage: in the simulation one that grew by 11% of the time began a doubt in 1.5 s,
and one of 0.5% in 25 s. But a queue also lengthens the answers to roll calls, which every submission makes. With their growth taken off, neither did in 20 minutes.
That costs the worst seed of the fourth row 110 s in place of 65. Without submissions there are no roll calls, so the coordinator [calls by itself](review-upgrade-and-guards.md) after any rise.

A challenge that was issued before a doubt ended gets retry-later there until it expires. The doubt is in the coordinator's notes with the verifiers, so its own restart does not end it.
