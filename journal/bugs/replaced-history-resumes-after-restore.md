# A history that a restore had replaced went on

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** The large side of a partition lost power, and the ledger was restored on the small one. The large side returned while still cut off, and served reads without the new verdicts.

**Cause.** Its coordinators promised from disk, and the one on the other side had been taken off the list.

**Fix.** Every enrolled coordinator stays on the list. Whichever serves the new history is therefore asked, and its mark rules the proof out. Nor does a promise from disk count.

**Cost.** See [A proof that binds](../binding-proof.md).

**Test.** `TestAHistoryThatAForceReplacedGetsNoProof` and `TestARestartedCoordinatorProvesNothing` cover the two causes.
