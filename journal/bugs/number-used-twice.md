# A stranded verdict gets a number that a lost one had

**Found by** an independent tester (a model), on a cluster.

**How it showed.** As [with a second verdict](k4-stranded-entry.md), but the others gave the stranded verdict's number to another challenge.

**Cause.** Numbers jump only after the old tail is applied.

**Open.** To number that tail after the jump would sign a returned verdict again with another number, in the case that looks the same. A jump at every election would cure it. That was not built: `seq` would jump at each failover, which the manual and the checks of exports and histories rule out.

**Test.** `TestKnownAStrandedVerdictOutlivesARollbackThatNobodyNotices` is expected to fail.
