# A patient check with a very wide limit stopped too early

**Found by** a tester of others' leads (a model).

**How it showed.** With `near_km` 15,000 a patient check stopped after three probes and was `too_far`. With 8,000 the same prover was `near`.

**Cause.** `judge.NearTrip` allowed a disc of 90° or more, which the judge takes for the whole Earth.

**Fix.** It stays a kilometre under the judge's own bound, which both now share.

**Cost.** With a limit of over 10,000 km, a prover that is over 97 ms away uses all of its patience.

**Test.** `TestANearTripNeverGivesADiscThatStandsForTheWholeEarth`.
