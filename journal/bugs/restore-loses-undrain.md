# A restore lost an undrain

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** After a restore with every list, two verifiers that were in service were draining again. One had been drained at the backup, and one while its keys were rotated.

**Cause.** Drains were on no list, but other listed changes copy the verifier's whole entry.

**Fix.** A drain, an undrain and a resurvey are listed.

**Cost.** Each adds the verifier's entries to the lists, and is answered only once a replica has listed it.

**Test.** `TestARecoveryLeavesAVerifierDrainedOnlyIfItLastWas` in `internal/worker/admin`.
