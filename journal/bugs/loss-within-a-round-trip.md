# A loss of time that no other clock can show still counts

**Open.** This is what the fix for [slow clocks](slow-clock-before-found.md) leaves.

**Found by** the developer of that fix, a model, by reasoning.

**How it shows.** All of a verifier's clocks lose 7 ms during a check, and its round trip to the coordinator takes 40 ms. Its report counts, though it may be 7 ms short. Two such verifiers can confirm somebody outside.
A clock that goes on losing is found within 30 s, unless most verifiers and every coordinator lose alike.

A [cycle counter that runs on](clock-catches-up.md), or [a nearer coordinator](far-coordinator-takes-a-seen-loss.md), now shows such a loss. Neither is always there.

**Cause.** The machine has no clock left that saw the loss, so only messages can show it. Take a second run, in which its clocks are true, the prover is that much nearer, and the roll call arrives 7 ms sooner and its answer takes 7 ms longer.
Every node reads the same times and gets the same bytes in both. A rule that discards the first report discards the second.

**What else was weighed.**

| Option | Why not |
|---|---|
| Add the largest loss that the roll call allows to each trip | That is the coordinator's round trip: 100 km for each millisecond, on every honest check |
| Take the route's usual delay for its least | Then any queue on the way back voids an honest report |
| Use the slowest answer for the bound | A clock can stand still in every probe, and a slow one shortens them all |
| Compare with the replicas' clocks | Not built. It would find a fleet that is slow with its coordinators, but not one whose replicas are slow too |

**Test.** `TestKnownALossWithinTheCoordinatorsRoundTripCounts` in `internal/coordinator/roster` is expected to fail.
