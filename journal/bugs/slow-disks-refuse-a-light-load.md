# A light load was refused on slow disks

**Found by** an independent tester (a model) of gray faults.

**How it showed.** With syncs of 300 ms at every replica, part of 60 checks a second was refused as `stalled`.

**Cause.** About every 10 s the ledger saved nothing for 1.2 s, or four syncs, which passed the 750 ms that a pause may last. Beginning a new file of the log is the likely reason. That was not traced.

**Fix.** While at most 150 saves have piled up, a pause may last three usual waits longer, and 1.5 s at most.

**Cost.** A slow or far ledger that really stops admits a light load for up to 750 ms more.

**Test.** `TestALightLoadSitsOutTheUpkeepOfSlowDisks`.
