# A test's single call met a coordinator that had just stalled

**Found by** CI, under the race detector. The product is not at fault.

**How it showed.** `TestAVerifierThatCannotListenLearnsTheCorrection` got "still finding out which verifiers are up" for its edit of a node.

**Cause.** After a stall, a coordinator answers guarded changes with retry-later. The rig repeats commands for that answer, but this test called the API once.

**Making it frequent.** With the process stopped for 0.4 s just before that call, 24 runs of 24 failed so. With the fix, all 24 passed.

**Fix.** That call, and two like it in other tests, are repeated for that one answer. Their assertions are unchanged.
