# Under an object lock, a change of leader undid "purged"

**Found by** an independent tester (a model) of the operator's tools, in 0.8.0.

**How it showed.** After one change of leader, a purged erasure had `purged: false` for a whole lock period, and `status` failed. If the lead moved more often than the lock lasted, no purge ended.

**Cause.** Only the leader's memory had the base of the backup that followed each removal. A new leader knew only its own first base, and waited for every locked piece before that.

**Fix.** The ledger's record of its archive has those bases, up to 32. A new leader judges them by its own listing of the bucket, so a moved archive or another series still holds the purge up.
To record only the purged revision would have trusted a bucket that the leader has not seen, and would not have helped a purge that is still pending.

**Cost.** One small change of the catalog after each removal's base, from cluster version 5. An erasure from before that version may be unpurged once more, for one lock period.
So may any erasure if the lead moves within a lock period of `take-archive` or of a change of keys, since the new leader cannot tell what the earlier series holds.

**Tests.** `TestALockHoldsUpNoPurgeForLongerBecauseTheLeadMoves`, and `lab/repro/operating/lock-undoes-purged.sh`, also with `MODE=pending`.
