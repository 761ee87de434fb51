# With only a verifier at the region's centre up, an ask got `no_coverage`

**Found by** an independent tester (a model) of verdicts, in 3 of 33,000 random picks.

**How it showed.** For a far hint the ask was refused, where it should have been measured, with the reason `verifiers_down`.

**Cause.** Such a verifier has no bearing, so it does nothing to surround the centre, and a far one does nothing for the proof. The empty set was taken to mean that nobody was up.

**Fix.** The set is filled before it is found empty. That costs nothing. The picker also gave no bearing to a verifier within 10 m of the centre, where the judge's limit is 1 m. It now uses 1.1 m.

**Tests.** `TestAVerifierAtTheCentreStillMeasuresADistance` and `TestAVerifierNearTheCentreHasABearingIfTheJudgeGivesItOne`.
