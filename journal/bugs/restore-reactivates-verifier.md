# A restore made a misplaced verifier active again

**Found by** an independent tester (a model) of the archive.

**How it showed.** Its reports counted, though the survey had set it aside.

**Cause.** That change was on no list.

**Fix.** It is listed.

**Cost.** An operator may have to put it back on probation again after a restore.

**Test.** `TestANewClusterGetsGoingWithoutItsMisplacedVerifier`.
