# Clocks that were slow by different amounts were never found

**Found by** the tester of timing, a model, on real processes at 217042ec.

**How it showed.** Four of five verifiers lost 2, 4, 7 and 8%. None was set aside, `status` was healthy, and a bettor outside was CONFIRMED in 810 of 1,484 checks.

**Cause.** The spread between clocks was taken for noise, so steady differences of rate raised the bar over every fault.

**Fix.** In the longest windows, a clock that rises as it did in the window before is not noisy. [Proofs by calls](sometimes-slow-clock.md) find the same fault by other means.

The first plan was to replace the heartbeats' gauges with those proofs. But a proof needs a loss of more than a round trip, and 0.3% takes over two minutes to show on a route of 200 ms. The promise is 30 s, so both stay.

**Cost.** Queues that grow evenly for 25 s on most routes, each at its own rate, can now pass for slow clocks.

**Test.** `TestClocksThatAreSlowByDifferentAmountsAreFound` in `internal/coordinator/roster`.
