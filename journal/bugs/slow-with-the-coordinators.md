# Clocks that were slow with every coordinator's confirmed a bettor outside

**Found by** earlier work, which listed it as a known issue. The tester of timing, a model, showed it on real processes at 217042ec.

**How it showed.** Four of five verifiers and both coordinators lose 7%. A bettor outside is still CONFIRMED after 50 s, and `status` is healthy.

**Cause.** Verifiers' raw clocks are compared only with each other and with the coordinators' raw clocks.

**Fix.** A verifier [reports the longer of a trip's counts](slow-clock-before-found.md) by its raw clock and its wall clock. Such verifiers are still used, but their round trips are true.
They are not set aside, because a time daemon may slew a good machine's wall clock just as much. **Still open:** [wall clocks that are slow too](loss-within-a-round-trip.md).

**Test.** `TestASlowCounterShortensNoTripWhileTheWallClockIsTrue` in `internal/verifier`.
