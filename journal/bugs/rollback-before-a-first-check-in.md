# A rollback to before a node's first check-in can pass

**Open,** and outside the fault model, since most replicas are rolled back. 0.7.0 noticed it. **Found by** a reviewer (a model), by reading.

**How it shows.** The ledger, its coordinator and some verifiers go back to when other verifiers were enrolled and had never run. Those know of later verdicts, and are away. Nobody waits for them, and the verdicts are denied.

**Cause.** A node that has never run is not counted as a missing witness, or [planned verifiers would stop every restart](../false-alarms.md#nodes-that-never-ran).

**Why it cannot be had back.** After the rollback, every node in reach has the very bytes that it had while the new nodes had yet to start. A rule that waits in one case waits in the other.

**Test.** `TestKnownARollbackPassesIfOnlyNewVerifiersKnowBetter` is expected to fail.
