# A history that a force had replaced went on

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** its author, by reading, and shown on a cluster by an independent tester (a model).

**How it showed.** A coordinator that had been off served the forced ledger. A replica was then put back to before the force, beside the one that had missed it, and the other coordinators gave those two a proof.

**Cause.** A silent coordinator was taken off the old history's list, but a new history lists all again.

**Fix.** Every enrolled coordinator stays on the list. Whichever serves the new history is therefore asked, and its mark rules the proof out.

**Cost.** See [A proof that binds](../binding-proof.md).

**Test.** `TestAHistoryThatAForceReplacedGetsNoProof`, and the model's checks with a force.
