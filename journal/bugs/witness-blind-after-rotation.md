# The archive was no witness after a rotation of the authority

**Found by** an independent tester (a model), on a cluster.

**How it showed.** Every node was put back to before a rotation. The ledger served without 20 returned verdicts that the backup had.

**Cause.** The old disks did not know the new authority, and took objects that they could not verify for no evidence.

**Fix.** In the comparison with the backup, an object of the ledger's own history counts if its signer's authority is unknown.

**Cost.** A writer of the bucket can forge such an object, which stops the ledger at its next epoch.

**Past a force or a restore too.** At first an object of a later history counted only if it verified, since it may be another cluster's. It now counts unless the archive's holder names another founding. So a rehearsal that takes the real archive over under a new authority stops the real ledger at its next epoch, until `take-archive`.

**Tests.** `TestTheBackupIsAWitnessUnderAnAuthorityThatTheDisksDoNotKnow`, `TestTheBackupIsAWitnessAgainstARollbackPastARotationAndARestore` and `TestAnotherClustersBackupIsNoWitness`.
