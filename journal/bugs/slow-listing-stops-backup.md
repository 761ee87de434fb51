# A slow spell of the bucket made a later restart stop the backup for 15 minutes

**Found by** an independent tester (a model) of the core, in a random record and then on a cluster.

**How it showed.** The bucket was down and then slow for under a minute. Soon after, all replicas restarted, and nothing was backed up. A recovery lacked a verdict from nine minutes before.

**Cause.** One slow listing made the holder say that it is written seldom, while the backup was late and so could not show that the ledger ran. The next holder came after 5 minutes, and a new epoch waited 15 for such a one.

**Fix.** A ledger whose backup is late writes the holder every 10 s, whatever the bucket keeps. So a ledger with a backup never waits over a minute, unless 0.6.0 wrote the last holder.

**Cost.** A locked bucket gains a version of the holder every 10 s while the backup is late.

**Test.** `TestThePauseAfterARestartIsShortThoughTheBackupWasLate`.
