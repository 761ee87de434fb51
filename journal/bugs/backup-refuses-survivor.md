# An interrupted backup refused the only survivor

**Found by** an independent tester (a model) of the operator's tools, by reading.

**How it showed.** In a test, a backup ended exactly with its snapshot. The only replica left had packed less and held later verdicts, and `backup` failed.

**Cause.** With no entry to compare, the backup could check its source only by taking a snapshot that was at least as new.

**Fix.** It compares its snapshot's end with the source's entry of that number.

**Test.** `TestABackupThatEndsWithItsSnapshotGoesOnFromASurvivorThatHasPackedLess`.
