# A power cut of the bucket lost returned verdicts

**Found by** an independent tester (a model) of the ledger at a high rate.

**How it showed.** Only the machine of the bucket, SeaweedFS with its defaults, lost power. The packs of the last seconds were gone, no replica had them, and audit reads stopped there for good. It did so in 3 runs of 3.

**Cause.** That store acknowledges a put before it syncs. Each replica deleted its file as soon as it had read the object back, which the store answered from memory.

**Fix.** A pack's file stays for five minutes after its upload, and goes only if the object can then still be read back, whole and purged. Otherwise it is uploaded again, and the wait begins again.
[The design](../unsynced-archive.md) has the options, and the other places where a store's word is taken.

**Cost.** Each replica has five minutes of packs more on its disk, and reads each pack from the bucket once more. The oldest files go early once they take more than the room that is left.
So in an outage of the bucket the disks fill up to five minutes sooner, and a disk that is nearly full gives no protection.

**Result.** The script held in 2 runs of 2. The second went on until the replicas had sent the lost packs again and deleted their files, and then read all 38,700 verdicts from the bucket.
An earlier such run gave up after 400 s, which did not allow for the second wait.

**What failed.** At first every purge job began the wait again. The scrubber's look at a pack is such a job, so in a small archive no file was ever deleted. Now only a put does.

**Tests.** `TestPacksOutlastAPowerCutOfAStoreThatHadNotSyncedThem`, `TestAnErasureReachesTheFilesThatAreKeptAfterTheirUpload`, `TestAPurgeThatTheStoreHadNotSyncedIsMadeAgain`,
`TestKeptFilesGoEarlyOnceTheDiskIsShort`, `TestADamagedKeptFileGivesWayToItsObject` and `lab/repro/core/bucket-loses-power.sh`.
