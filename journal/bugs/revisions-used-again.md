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

The tester of this fix (a model) showed another case. If `take-archive` comes before the leader has seen the loss, as when only the operator can reach the bucket, the leader finds a new and empty turn.
It then makes no jump unless something listed was lost, as `TestKnownNoRevisionIsUsedAgainThoughTheArchiveIsTakenBeforeTheLeaderSeesTheRollback` shows. It also serves for some seconds before it takes an abandoned recovery's erasures and revocations, which has no test.
An untried fix is for the ruling to say that something was given up, and for the leader to treat that as a loss.

**Test.** `TestNoRevisionOfALogThatIsGivenUpIsUsedAgain`.
