# A rollback of under a second was served

**Found by** an independent tester (a model) of clients' records. The manual warned of it.

**How it showed.** Replicas and coordinators died just after a verdict, and the replicas started on snapshots from just before it. Its number was signed again.

**Cause.** A mark left its coordinator only some hundred milliseconds after the verdict had.

**Fix.** The replicas' notes and the coordinator's mark are [synced before the verdict is returned](../durable-witnesses.md).

**Cost.** Two more syncs in a verdict's wait.

**Tests.** `TestAClientsMarksOutlastAPowerCut` and `TestRandomRollbacks`.
