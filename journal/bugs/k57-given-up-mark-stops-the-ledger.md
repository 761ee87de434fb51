# The mark of a coordinator that was off the list stopped the ledger

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A coordinator returned, could not serve yet, and kept a mark. A proof gave that entry up without asking it. When it showed the mark, the whole ledger stopped as rolled back.

**Cause.** The proof asked only listed coordinators, and any coordinator's mark can stop the ledger.

**Fix.** Every enrolled coordinator stays listed, so the proof waits for it. [A worker's mark](stalled-worker-stops-ledger.md) can still do this.

**Cost.** See [A proof that binds](../binding-proof.md).

**Test.** `TestARestartNeedsEveryEnrolledCoordinator`, and `TestACoordinatorThatReturnsServesWhileAReplicaAndAllOthersAreDead` for the wait to serve, which has gone too.
