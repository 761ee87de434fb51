# A coordinator that heard no verifier removed working ones

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** Two were removed without force, and every ask got `no_coverage`.

**Cause.** The removal did not wait for the coordinator to be sure of its verifiers, as a drain does.

**Fix.** It does.

**Cost.** None.

**Test.** `TestACoordinatorThatHearsNoVerifierRemovesNone`.
