# A slow clock counts until it is found

**Open.**

**Found by** earlier work, which listed it as a known issue. The tester of timing, a model, showed it on real processes at 217042ec.

**How it shows.** Two verifiers' clocks turn 7% slow, and a bettor outside is CONFIRMED in the first seconds.

**Cause.** A verdict does not wait for evidence about the clocks that timed it.

**What is left to try.** No fix has been tried. A roll call's answer could carry the verifier's clock, so that a proven loss voids the report. That cannot show a loss of less than the coordinator's round trip.
A verifier could also report the longer of a trip's times by its raw and its wall clock, which helps once a time daemon has caught up.

**Test.** `TestKnownASlowClockCountsUntilItIsFound` in `internal/coordinator/roster` is expected to fail.
