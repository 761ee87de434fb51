# Half a backup passed its check

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A first `backup` failed on a full disk. The folder lacked 4,892 of 6,100 verdicts, and passed `backup check` and `restore`.

**Cause.** Its manifest named no source, as 0.5.1's do not.

**Fix.** A new folder says that no run has finished. The check then exits with 3, and a restore needs `--accept-loss`.

**Cost.** None.

**Test.** `TestAFolderShowsThatItsFirstRunNeverFinished`.
