# After a power cut, two old disks lost a verdict

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** the model of recovery, and shown on a cluster by an independent tester (a model).

**How it showed.** One replica stayed off. Another, and the verdict's coordinator, started from snapshots of a moment before. The ledger served without the verdict, where 0.5.1 waited.

**Cause.** A promise from disk counted. The design knew of this case, and accepted it.

**Fix.** The log lists each coordinator's process, and only that process can promise. After a power cut the ledger waits for every replica, or a force.

**Cost.** See [A proof that binds](../binding-proof.md).

**Test.** `TestARestartedCoordinatorProvesNothing`, and `TestAMachineThatIsPutBackBesideADeadReplicaCostsNoVerdict`.
