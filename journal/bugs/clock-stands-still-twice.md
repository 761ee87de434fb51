# A clock that stands still twice in one exchange shortens its bound

**Open.**

**Found by** earlier work, which listed it as a known issue. The tester of timing, a model, showed it on real processes at 217042ec.

**How it shows.** Two verifiers are each paused for 15 ms during two probes, and their clocks stand still. A trip of 37 ms is signed as 23 ms, and a bettor outside is CONFIRMED.

**Cause.** The bound is the second fastest answer, which allows for one pause. The machine cannot see a pause that stops all its clocks.

**What is left to try.** No fix has been tried. A roll call's answer could carry the verifier's clock, so that one proven loss during a challenge voids the report. That cannot show a loss of less than the coordinator's round trip.

**Test.** `TestKnownAClockThatStandsStillTwiceInAnExchangeCounts` in `internal/coordinator/roster` is expected to fail.
