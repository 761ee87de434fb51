# No erasure reached two copies that the product made

**Found by** a reviewer (a model) of the documents, by reading.

**How it showed.** A replica's `ledger-progress` holds a copy of its last writes, and the runbooks keep a stopped replica's credentials folder. And releases before 0.5.0 moved an old backup to `version-N` inside the new one. Both kept whole verdicts after their erasure.

**Cause.** Only a running replica dropped the copy, and a backup's purge did not look in that folder.

**Fix.** A replica that is told to stop drops the copy, once its log has the write. `backup` deletes `version-N` once the backup is complete and the ledger has erased or expired anything.

**Cost.** That ends the way back to a release before 0.5.0.

**What is left.** A folder that is copied while its replica runs, or kept after a crash, has up to two writes. The replica needs them to finish a torn write, and no program reaches another's copy. The manual now lists it.

**Tests.** `TestAStoppedReplicasCredentialsFolderHoldsNoVerdict` and `TestAnErasureReachesABackupsFolderOfAnEarlierFormat`.
