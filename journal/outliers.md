# Verifiers that are up but unwell

**The problem.** Health was one bit with no memory. One verifier of nine that stalled for 80 ms each second stayed in every pick, and spoiled most checks. And two of a region's five
that only the coordinators' tests could not reach were left out, so nobody was confirmed.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
|---|---|
| Take a bad verifier out of service | A region that needs it loses every check, where it lost some |
| Add its faults to its load, which the picker already prices | That price is a few points, and a stalling verifier loses half of its checks. Load also ends the reuse of a cell's set |
| Score by the share of its picks that counted | A prover can leave a report out, and so drive any verifier away. One that is avoided gives no more evidence |
| **Count the lapses that the coordinator sees itself, and compare the sets with and without it** | |

A lapse is a stall, an absence, many late reports, or lag. The penalty is 6 s, and doubles at each relapse. The picker's estimate of the chance to confirm decides whether a suspect is dropped, or kept beside a set that is whole without it.
Lag is judged by the triangle inequality: a verifier lags if a call would reach it sooner by way of another, at a third of light's speed and 30 ms more. So Sydney does not lag, and no table of neighbours is needed.

A verifier that fails the coordinator's test only by silence is a last resort. A prover can wait seconds for one that is truly blocked, so it is named only while its reports count, and otherwise once in 3 s.
Those challenges still say that verifiers are down, so a failure counts against nobody.

## What each change gains

These are single runs of real processes at 30 checks a second, on two cores of a crowded machine.

| Confirmed during the fault | Stalls | Two routes blind |
|---|---|---|
| Before (7bf409d5) | 32% | 0% |
| Suspects and the last resort (94223882) | 72% | 100% |
| A suspect's penalty must be above the median | 90% | |
| [A stall before the exchange voids nothing](roll-call-datagrams.md) | 95.5% | |

The machine's noise may be part of the step from 72 to 90.

## Wrong guesses

- The first form avoided nobody once most verifiers had lapsed. On a busy host all stall now and then, which probably hid the one that stalled every second. Comparing penalties with the median keeps both rules.
- The estimate of a set's chance ignores the wait. In the lab, Salt Lake City then stood in for Michigan's verifiers, and Sydney was waited for in Arizona. A stand-in may now be at most 400 km farther away.
- A suspect was dropped even if that left a bare quorum. Of Colorado's five, the estimate put Wichita's worth to Denver at 0.6 points, but clean round trips from the other four gave `rests_on_one_verifier`.
  So one stall cost 6 s of checks. A suspect now stays unless the others have a report to lose. The estimate itself is unchanged.

**Not measured:** the picker's CPU while a suspect is avoided. That set is searched for at each ask, as it is when a verifier is down.
