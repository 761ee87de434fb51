# With only a verifier at the region's centre up, an ask got `no_coverage`

**Found by** an independent tester (a model) of verdicts, in 3 of 33,000 random picks.

**How it showed.** For a far hint the ask was refused, where it should have been measured, with the reason `verifiers_down`.

**Cause.** Such a verifier has no bearing, so it does nothing to surround the centre, and a far one does nothing for the proof. The empty set was taken to mean that nobody was up.

**Fix.** The set is filled before it is found empty. That costs nothing. A verifier from 1 to 10 m from the centre still has a bearing for the judge and none for the picker,
so a challenge that needs its bearing is taken for one that verifiers which are down have put out of reach.

**Test.** `TestAVerifierAtTheCentreStillMeasuresADistance`.
