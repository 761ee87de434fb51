# After an accepted rollback, the catalog used its revisions again

**Found by** an independent tester (a model) of the operator's tools, on a cluster.

**How it showed.** Every node was put back, and `take-archive --accept-loss` gave the later log up. Three things then went wrong, while `status` passed.

- A later restore put a least age of 1,827 days back to the given-up log's 0, and an erasure destroyed young verdicts.
- A feed's reader whose cursor was from that log got no later erasures. After an abandoned recovery it never would.
- A join token that had been revoked in that log worked again.

**Cause.** The ledger kept its history, so its revisions went on from the snapshot. But lists are ordered by revisions, cursors hold one, and tokens end only at a jump in them.

**Fix.** Before such a ledger serves, or takes anything from the list of its own or a later history, its leader writes the entry `givenup/`. That makes the revisions jump to the time, as a restore's do.
Whatever ends at a recovery ends there too, and a copy of the catalog from before it is made anew.

**Not built.** A new history, as a force begins. That needs the ledger to stop and elect again, and would then need another `take-archive`.

**Cost.** Join tokens from before the command must be made again, also after `--from-clone`.

**What is left.** It needs cluster version 3, as `TestKnownNoRevisionIsUsedAgainAfterARollbackDuringAnUpgrade` shows. A retention period that was lengthened in the given-up log is not taken: the command names that change, to be repeated. The jump gives the earlier period a day of grace, as a restore does.

**A second case.** The tester of this fix (a model) ran `take-archive` before the leader had seen the loss, as when only the operator can reach the bucket. The leader found a new and empty turn.
It made no jump unless something listed was lost, and served for some seconds before it took an abandoned recovery's erasures and revocations.

Now a leader whose ledger has taken the archive also compares its log with the backup of each earlier turn, and treats a difference as an accepted loss. That backup stays until the new one is whole, which needs the list, and the list is kept only after the comparison.
The ruling was not used for this: it is written only with some flags, and the next one replaces it. The cost is one more listing of the backup in each new epoch after a `take-archive`. While an object lock keeps the given-up backup, each new epoch reads every list, and an object there that cannot be verified stops it.

**Tests.** `TestNoRevisionOfALogThatIsGivenUpIsUsedAgain`, `TestNoRevisionIsUsedAgainThoughTheArchiveIsTakenBeforeTheLeaderSeesTheRollback` and `TestAnAbandonedRecoverysErasuresComeFirstThoughTheArchiveIsTakenBeforeTheLeaderSeesIt`.

**Since 0.8.0** no cluster runs below version 3, so whatever needed an unfinished upgrade to it has [ended](../version-floor.md), with its test.
