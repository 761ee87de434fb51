# A locked bucket gained 8,640 versions of `holder.json` a day, and a damaged one blocked `take-archive`

**Found by** a reviewer (a model) of the backup fixes.

**How it showed.** By reading.

**Cause.** The leader rewrote it every 10 s whether or not earlier versions could be deleted, and tried to delete the newest, whose locks end last. Any error in reading it ended `take-archive`.

**Fix.** Once over 100 earlier versions are left, the holder says so and is written every 5 minutes. The oldest are deleted first. `take-archive` treats a damaged holder as none, so the packs must show that the archive is this ledger's.

**Cost.** Such a bucket still gains 288 small versions a day. After a restart of all replicas it is left alone for a minute, or for 15 if the holder does not say that the backup was up to date.
The first holder after a restart never says so, and the next came 5 minutes later, so a second restart in that time waited 15. It is now written as soon as the backup has caught up: `TestAHolderInALockedBucketSaysAtOnceThatItsBackupHasCaughtUp`.

**Test.** `TestABucketThatLocksVersionsGainsFewOfTheHolder`, `TestAnArchiveWhoseHolderIsDamagedCanBeTaken`.
