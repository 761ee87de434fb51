# A light load was refused on slow disks

**Found by** an independent tester (a model) of gray faults. **Fixed.**

**How it showed.** With syncs of 300 ms at every replica, 0.8.0 refused about 7% of 60 checks a second. Since [commits are attested](../attested-commits.md) a save takes a sync more, and five runs refused 27 to 58%, with a p99 of up to 19 s.

**Cause.** The round trip leapt from 2 ms to about a second. The client's window took that for a full link, and its ceiling fell to two saves. The leader took the backlog for a fall in the capacity, and refused.
It excused a leap only up to 400 ms, since a longer wait may be the backlog of a pause.

**Fix.** Claims carry the last round trip, which is short again right after a pause, and stays long on slow disks. So the leader takes a leap of up to 1.5 s for the floor. Windows take its word. [The design](../slack.md) has the numbers.
Two runs of the script then refused 0%, with a p99 of 3.6 and 2.3 s.

**What failed.** Having no ceiling while the leader sets no limit had cured it in a trial on 0.8.0. Alone it left 40 to 56%, since the leader did set one.

**Cost.** It needs cluster version 5. The first silence can still pass for a stall, which refuses asks for under half a second.

**Test.** `TestSlowDisksAreNotLoad`, `TestASlowDiskIsToldFromAPauseByItsRoundTrips` and `TestTheLeaderHearsOfARoundTripThatLeaps`.

## An earlier cause

About every 10 s the ledger saved nothing for 1.2 s, or four syncs, which passed the 750 ms that a pause may last. Beginning a new file of the log is the likely reason.
So while at most 150 saves have piled up, a pause may last three usual waits longer, and 1.5 s at most. A slow or far ledger that really stops admits a light load for up to 750 ms more.
The test is `TestALightLoadSitsOutTheUpkeepOfSlowDisks`.
