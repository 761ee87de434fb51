# A slow coordinator went on counting verifiers that were as slow

**Found by** the tester of clocks, a model, on real processes at b10bdfe9.

**How it showed.** Two of five verifiers and the only running coordinator lost 7%. The two still counted after 60 s.

**Cause.** The median gives a tie to the coordinator's own clock. That most verifiers gained on it was only logged.

**Fix.** A coordinator steps aside once calls have proven that most clocks gain on its own, by the code that proves losses. The gauge that logged it is gone, since queues that drain could have misled it.

Giving the tie to the faster clocks would have found these two. But a coordinator that is 7% slow also forgets any pause of 30 ms within half a second, so it must not judge at all.

**Cost.** If most verifiers' raw clocks gain over 0.15%, every coordinator now answers retry-later, as when most lose. A slow coordinator no longer serves, even if it is the last.

**Tests.** `TestACoordinatorThatMostVerifiersGainOnStepsAside` in `internal/coordinator/roster`, where `TestNoRouteProvesALoss` now covers gains too. The tester's script and its control hold.
