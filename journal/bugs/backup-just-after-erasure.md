# A backup that followed an erasure at once kept the subject, and did not say so

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A backup that was taken a second after an erasure still had the name.

**Cause.** A backup is purged by its source's snapshot, which gains an erasure about 5 s after the log.

**Fix.** `backup` waits up to 15 s for the source's and the leader's purges. If one is still pending, or the backup's snapshot lacks a removal, it says so, and `--json` has `unpurged`.

**Cost.** That wait: 4 s on a cluster, and all 15 s while the archive is down with a purge pending.

**Test.** `TestABackupThatFollowsAnErasureAtOnceLacksTheSubjectOrSaysSo`, and a cluster.
