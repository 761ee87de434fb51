# A restart during a promotion stopped the ledger

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** One replica was dead, and a second restarted just as the first one's successor had caught up.

**Cause.** The leader's log held a promotion that could not commit, and no proof was tried on such a log.

**Fix.** One change of members keeps majorities overlapping, and a second needs a mark past the first. So the proof waits only if a coordinator has a mark that the best log's holder has yet to apply.

**Cost.** None.

**Test.** `TestARestartDuringAPromotionBesideADeadReplicaResumes`.
