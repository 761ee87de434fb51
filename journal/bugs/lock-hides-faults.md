# A locked purge hid the archive's other faults

**Found by** an independent tester (a model), on a cluster.

**How it showed.** Under an object lock, `status` named only the purge while the bucket refused the backup.

**Cause.** A replica gave only its first problem.

**Fix.** It gives them all.

**Cost.** A longer line.

**Test.** `TestALockedPurgeHidesNoOtherFaultOfTheArchive`.
