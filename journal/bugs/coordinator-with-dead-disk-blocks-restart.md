# A coordinator with no disk blocked a restart beside a dead replica

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** The coordinator ran, and had returned nothing for half a minute. The ledger waited for its word for ever.

**Cause.** A promise had to be on disk before it was given.

**Fix.** The process promises even if its disk has failed. That leaves the same state as a disk that fails just after the promise.

**Cost.** None. But if that process is killed, as in the tester's control, [the ledger now waits](restart-needs-running-coordinators.md).

**Test.** `TestACoordinatorWhoseDiskHasFailedStillPromises`.
