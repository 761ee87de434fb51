# A clean restart beside a dead replica stops the ledger

**Found by** an independent tester (a model) of clients' records. **Fixed** by [the coordinators' promises](../restart-beside-a-dead-replica.md).

**How it shows.** With one replica of three dead, a second is stopped and started. Nothing is answered until the third returns or an operator forces.

**Cause.** The restarted replica cannot prove that its whole machine was not put back.

**What was tried.** Its note goes back with the machine. A farewell to the leader [can lose verdicts](../durable-witnesses.md#what-cannot-be-had), so the stop stays where no coordinator can give proof.

**Test.** `TestChecksOutlastRestartsBesideADeadReplica`, and `TestForceBackupAndRestore` on real processes.
