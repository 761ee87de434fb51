# A light load was refused on slow disks

**Found by** an independent tester (a model) of gray faults.

**Open again in 0.8.0,** and not traced. The same script refused 6.1, 10.5, 4.4 and 5.2% at 2fd0fb76 and 10.9% at 2c9bdd06, now as "the ledger is full", with a p99 of 3.2 to 7.7 s. One run at dd277e6d refused none.
0.7.0 refused 0.5% and 70d00142 0.2%, with a p99 under 2 s, in one run each. So the cause probably lies between 70d00142 and 2fd0fb76. The test below does not show it.

**Worse since [commits are attested](../attested-commits.md).** A save now takes a sync more. Four runs refused 27, 37, 58 and 52%. Having no ceiling while the leader sets no limit, which had cured it in a trial on 0.8.0, left 44, 40 and 56%, and was not kept.
Probably the leader itself now takes the leap to over a second for a queue, as with [a route that grows](route-grows.md).

The rest of this page is about the first fix.

**How it showed.** With syncs of 300 ms at every replica, part of 60 checks a second was refused as `stalled`.

**Cause.** About every 10 s the ledger saved nothing for 1.2 s, or four syncs, which passed the 750 ms that a pause may last. Beginning a new file of the log is the likely reason. That was not traced.

**Fix.** While at most 150 saves have piled up, a pause may last three usual waits longer, and 1.5 s at most.

**Cost.** A slow or far ledger that really stops admits a light load for up to 750 ms more.

**Test.** `TestALightLoadSitsOutTheUpkeepOfSlowDisks`.
