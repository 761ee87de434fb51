# A long listing of the holder's versions locked a ledger out of its archive

**Found by** an independent reviewer (a model) of the backup fixes.

**How it showed.** With a gateway that took 12 s to list the versions of `holder.json`, the leader could no longer write it. After a restart of all replicas, no pack was archived and no erasure was purged.
A bucket that locks versions gains 288 a day, so its listing becomes that slow in time. No release had this.

**Cause.** The [fix for locked buckets](holder-versions.md) lists all earlier versions before the put, within the put's 10 s.

**Fix.** The listing ends after 4 s. What it has found by then is enough to tell that the bucket keeps many.

**Cost.** Versions beyond those that are listed in that time are not deleted when their locks end.

**Test.** `TestTheHolderIsWrittenHoweverManyVersionsItHas`.
