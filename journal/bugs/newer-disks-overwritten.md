# A replica that ran on after a rollback overwrote the newer disks

**Found by** an independent tester (a model) of clients' records.

**How it showed.** Two machines were put back beside a third that was behind, and the rollback was noticed. The operator brought the two newer disks back. The third won the election, and replaced a returned verdict on both.
With more verdicts at stake all three stopped, and their advice was to empty the two that had them.

**Cause.** A leader that lacks a mark has by then committed entries of a later term. Replicas are kept apart only by what they have applied, and the newer disks did not know that their last entry was committed.

**Fix.** The third announces the mark that it lacks. A replica that holds that entry now commits and applies it before it reads any message from the third, so the two logs are seen to conflict.
The message and the manual say which replica to empty. On a cluster the verdict was then served, with its number.

**Cost.** The ledger waits until the operator has moved the third's folder aside. That is not automatic, since a coordinator may have served from it.

**Test.** `TestAReplicaThatRanOnAfterARollbackReplacesNothingOnTheNewerDisks`.
