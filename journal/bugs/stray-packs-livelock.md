# Retrying `stray-packs` stopped packing and purging

**Found by** an independent tester (a model) of backups.

**How it showed.** It exited with 4 for as long as the loop ran.

**Cause.** Each read of the snapshot put packing off for 2 s.

**Fix.** Reads of the snapshot alone do so at most half of the time.

**Cost.** None.

**Test.** `TestLookingAtTheSnapshotAgainAndAgainDoesNotStopPacking`.
