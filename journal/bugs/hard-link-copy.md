# `backup` destroyed a copy made of hard links

**Found by** an independent tester (a model) of backups.

**How it showed.** The copy had 0 good entries of 342.

**Cause.** A purge wrote zeros into a segment in place.

**Fix.** A backup replaces the file.

**Cost.** One segment is written again in a run that purges.

**Test.** `TestPurgingABackupLeavesACopyMadeOfHardLinks`.
