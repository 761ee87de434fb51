# `take-archive` deleted a longer backup with no word

**Found by** an independent tester (a model), on a cluster.

**How it showed.** Replicas came back from old disks, and `status` asked for `take-archive`. That deleted the only copy of 500 verdicts. `restore --archive` from a shorter folder led to the same.

**Cause.** Neither command compared the ledger with the archive's backup.

**Fix.** Both now look for the backup's last entry in the log, and exit with 3 without `--accept-loss`. A piece whose size shows that it holds only an idle ledger's entries is no loss.

**Cost.** Scripts that go back on purpose need the flag.

**Test.** `TestWhatOnlyTheArchivesBackupHasIsFoundBeforeItIsGivenUp`.
