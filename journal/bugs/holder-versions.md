# A locked bucket gained 8,640 versions of `holder.json` a day, and a damaged one blocked `take-archive`

**Found by** a reviewer (a model) of the backup fixes.

**How it showed.** By reading.

**Cause.** The leader rewrote it every 10 s whether or not earlier versions could be deleted, and tried to delete the newest, whose locks end last. Any error in reading it ended `take-archive`.

**Fix.** Once over 100 earlier versions are left, the holder says so and is written every 5 minutes. The oldest are deleted first. `take-archive` treats a damaged holder as none, so the packs must show that the archive is this ledger's.

**Cost.** Such a bucket still gains 288 small versions a day. After a restart of all replicas its purges wait 15 minutes.

**Test.** `TestABucketThatLocksVersionsGainsFewOfTheHolder`, `TestAnArchiveWhoseHolderIsDamagedCanBeTaken`.
