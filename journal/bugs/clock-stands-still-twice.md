# A clock that stood still twice in one exchange shortened its bound

**Found by** earlier work, which listed it as a known issue. The tester of timing, a model, showed it on real processes at 217042ec.

**How it showed.** Two verifiers are each paused for 15 ms during two probes, and their clocks stand still. A trip of 37 ms is signed as 23 ms, and a bettor outside is CONFIRMED.

**Cause.** The bound is the second fastest answer, which allows for one pause. The machine cannot see a pause that stops all its clocks.

**Fix.** The roll call before each verdict [checks the clock](slow-clock-before-found.md). **Still open:** [pauses that add up to less than that call's round trip](loss-within-a-round-trip.md).

**Cost.** One such pause now voids the verifier's open challenges too, although the bound would have survived it. After a pause of under 5 ms, that lasts for up to 3 s.

**Test.** `TestALossThatTheRollCallShowsVoidsTheReport` in `internal/coordinator/roster`.
