# Copies of one replica and one coordinator made a second ledger

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** The copies started on the small side of a partition. Both sides returned verdicts, and each audit log lacked the other's.

**Cause.** The coordinator's copy promised from its disk, which did not bind the original.

**Fix.** The log lists each coordinator's process, and only that process can promise. For the mirror image, where the coordinator's copy joins the originals, each side needs the verifiers, and only one can have enough.

**Cost.** See [A proof that binds](../binding-proof.md).

**Test.** `TestACopyOfACoordinatorCannotPromiseForTheOriginal`, and `TestARestartBesideADeadReplicaNeedsMostVerifiers`.
