# A backup folder of a given-up log passed for having all that the archive has

**Found by** an independent tester (a model) of the operator's tools, on a cluster.

**How it showed.** A folder had the log that an accepted rollback gave up. `restore --archive` and `take-archive` later took it with no `--accept-loss`. That lost 30 verdicts which had been returned since, and deleted their backup.

**Cause.** Both asked only whether the log had an entry of the same history at the backup's last index. Two logs that have parted can both have one.

**Fix.** They also compare that entry's term and time, which the piece's name has.

**What is left.** Of an entry that is packed only the term is compared, and 0.6.0's pieces name neither.

**Test.** `TestAFolderOfALogThatWasGivenUpLacksWhatTheArchiveHas`.
