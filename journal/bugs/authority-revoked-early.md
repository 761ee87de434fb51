# Revoking the old authority left no readable backup

**Found by** an independent tester (a model), on a cluster.

**How it showed.** Every replica was lost 5 s after the revocation, and `recover` refused the only whole backup.

**Cause.** The revocation waited for the list, and not for the log.

**Fix.** It waits until the leader has a whole backup under its present keys, even with `--force`.

**Cost.** After a theft, the stolen authority lasts until the bucket works and the log is uploaded.

**Test.** `TestTheOldAuthorityIsNotRevokedWhileTheBackupRestsOnIt`.
