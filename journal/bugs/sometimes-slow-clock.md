# A clock that was slow in spells was never found

**Found by** the tester of timing, a model, on real processes at 217042ec.

**How it showed.** Two verifiers lost 7% for 2 s in every 15 s. Nothing was logged, and a bettor outside was CONFIRMED during the spells.

**Cause.** A clock was blamed only after four rises in a row, and one steady window reset the count.

**Fix.** Each answer to a call brackets the verifier's clock between two readings of the coordinator's. A lower bound that passes an earlier upper bound proves a loss, whatever the route did.
Three proofs in a minute set the verifier aside. One is not enough, since a pause that stops the clock gives one, and shortens only one probe.

**Cost.** A verifier whose beats lag by more than a round trip is called up to every 600 ms, where it was every 4 s. A spell that loses less than a round trip to every coordinator still proves nothing.

**Tests.** `TestClocksThatAreSlowInSpellsAreFound` in `internal/coordinator/roster`. `TestNoRouteProvesALoss` gives good clocks 40 minutes of jitter, queues, stalls and slews, and gets no proof.
