# No erasure reached two copies that the product made

**Found by** a reviewer (a model) of the documents, by reading.

**How it showed.** A replica's `ledger-progress` holds a copy of its last writes, and the runbooks keep a stopped replica's credentials folder. And releases before 0.5.0 moved an old backup to `version-N` inside the new one. Both kept whole verdicts after their erasure.

**Cause.** Only a running replica dropped the copy, and a backup's purge did not look in that folder.

**Fix.** A replica that is told to stop drops the copy, once its log has the write. `backup` deletes `version-N` once the backup is complete and the ledger has erased or expired anything.

**Cost.** That ends the way back to a release before 0.5.0.

**A folder that is copied while its replica runs,** or kept after a crash, still had up to two writes. The replica needs them to finish a torn write, and no program reaches another's copy.
From cluster version 3 they are encrypted, with a key in the data folder that is replaced before any erasure or expiry enters the log. So the erasure reaches the key in place of the copy.

That costs XChaCha20-Poly1305 over each batch, and two more syncs for a batch with an erasure. If the key is lost or damaged, a torn write counts as a rollback.

**Wrong guess.** That the entry before the copy could serve as the key, with no file. Its verdicts stay in the ledger, so the key would too.

**Tests.** `TestNothingOpensACopiedCredentialsFolderAfterAnErasure`, `TestAStoppedReplicasCredentialsFolderHoldsNoVerdict` and `TestAnErasureReachesABackupsFolderOfAnEarlierFormat`.
