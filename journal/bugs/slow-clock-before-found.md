# A slow clock counted until it was found

**Found by** earlier work, which listed it as a known issue. The tester of timing, a model, showed it on real processes at 217042ec.

**How it showed.** Two verifiers' clocks turn 7% slow, and a bettor outside is CONFIRMED in the first seconds.

**Cause.** A verdict does not wait for evidence about the clocks that timed it.

**Fix.** Two checks now stand before each verdict.

- A verifier reports the longer of a trip's counts by its raw clock and its wall clock. That needs no finding, and is exact once a time daemon has corrected the wall clock's rate.
- The answer to a roll call carries the verifier's clock, by datagram from cluster version 3. If it shows any loss beyond the call's round trip, the verifier's earlier passes are void.

**Still open:** [a smaller loss, by both of a machine's clocks](loss-within-a-round-trip.md).

**Cost.** A roll call has 8 more bytes each way. While a time daemon speeds up a verifier's wall clock, its round trips are longer by that share. A coordinator whose own clock turns fast answers retry-later if most of a check's verifiers seem to lose. At first it otherwise signed some honest checks INCONCLUSIVE, until it stepped aside.

**The detector by heartbeats stays.** A proof needs a loss of more than a round trip, so it cannot find 0.3% within 30 s on a long route. Without it, four of the tests of slow clocks fail.

**Tests.** `TestASlowCounterShortensNoTripWhileTheWallClockIsTrue` in `internal/verifier`, and `TestALossThatTheRollCallShowsVoidsTheReport` in `internal/coordinator/roster`.

Such a check now gets retry-later until [other verifiers have cleared the coordinator's clock](far-coordinator-takes-a-seen-loss.md), which takes one beat if the loss is real.
`TestACoordinatorWhoseClockTurnsFastVoidsNothingForGood` in `internal/coordinator/roster` and `TestALossThatMayBeTheCoordinatorsGainSpendsNoChallenge` in `internal/coordinator` show that.
