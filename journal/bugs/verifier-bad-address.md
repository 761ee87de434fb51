# A verifier with a port that it could not use never learned the correction

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** It exited at every start.

**Cause.** It listened before its first check-in.

**Fix.** If it cannot listen it checks in, and starts again with any new description.

**Cost.** None.

**Test.** `TestAVerifierThatCannotListenLearnsTheCorrection`.
