# An interrupted first backup blocked its folder

**Found by** an independent tester (a model) of backups.

**How it showed.** Each later run said that it was not a backup.

**Cause.** The unfinished manifest counted as content.

**Fix.** It no longer does.

**Cost.** None.

**Test.** `TestAFirstBackupThatWasStoppedIsTakenUpAgain`.
