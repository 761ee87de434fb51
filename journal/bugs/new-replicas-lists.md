# `restore` did not miss the lists of new replicas

**Found by** an independent tester (a model) of backups.

**How it showed.** It exited with 0, and 15 erased verdicts were back.

**Cause.** It asked only for the backup's voters.

**Fix.** It also asks for learners, and for replicas that the given lists name.

**Cost.** None.

**Test.** `TestARestoreNeedsTheListOfAReplicaThatJoinedAfterTheBackup`.
