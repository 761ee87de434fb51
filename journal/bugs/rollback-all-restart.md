# A rollback was served after a restart of every node

**Found by** an independent tester (a model) of clients' records. The manual warned of it.

**How it showed.** After a power cut the replicas started on snapshots of their data folders. A returned verdict was `not_found`, its number was signed again, and `status` passed.

**Cause.** The only witnesses were marks in coordinators' and verifiers' memory.

**Fix.** Each replica notes how far its log goes outside its data folder, and coordinators and verifiers keep marks on disk: see [durable witnesses](../durable-witnesses.md).

**Cost.** A second sync on each replica before it acknowledges.

**Tests.** `TestReplicasRefuseTheirOldDataFoldersWithNoClientsHelp`, `TestRandomRollbacks` and `TestANewCoordinatorRefusesALedgerThatWasRolledBack`.
