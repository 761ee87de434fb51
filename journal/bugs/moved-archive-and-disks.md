# An archive that moved with the replicas was never purged again

**Found by** an independent tester (a model) of stored history.

**How it showed.** The archive was copied, a subject was erased, and each replica then started on an empty disk with the new address. The erasure counted as purged, and most packs named the subject.

**Cause.** The address was noted in the data folder. An empty folder took a peer's snapshot, with what that had purged from the old archive.

**Fix.** A replica with no packs believes that only if the snapshot's record of the archive has its own address.

**Test.** `TestAReplicaWithANewDiskPurgesANewArchiveAgain`.
