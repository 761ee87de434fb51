# Another cluster's folder on one replica failed every backup

**Found by** an independent tester (a model) of hosts.

**How it showed.** The backup waited for the other cluster's last entry.

**Cause.** It aimed for the longest log.

**Fix.** With a leader, it reads only replicas of the leader's history.

**Cost.** None.

**Test.** `TestABackupPassesOverAnotherClustersFolder`.
