# Disks that all turned slow cost an election

**Found by** a reviewer (a model) of 0.8.0, who saw an election in 11 of 48 runs with syncs of 300 ms at every replica.

**Wrong guess.** The suspect was `blocksAMajority`, with a long write taken for a hung disk. A simulation of that had no election, though [a new leader could meet it](slow-disks-pass-for-hung.md#a-new-leader-that-never-commits). Logging each cause on real processes showed another, in 2 runs of 7.

**Cause.** A leader hands over after 175 ms in which only its followers have written what is committed, plus six usual writes. The usual write is a median, so it was still 0 at the first slow one. Whenever the followers' writes ended first, the leader gave way, and saves stopped for 2 to 3 s.

**Fix.** The longest that commits have lately stood still counts as a write too, if it is over 125 ms and a round trip. That shows at once that the followers are no quicker. Ten runs then had no election.

**What failed.** The age of the last committed entry is no such measure: it can have been proposed just before its write ended.

**Cost.** A leader whose disk turns slow within 1.5 s of another pause keeps the lead for up to that long, and for up to 9 s if such pauses keep coming.

**Test.** `TestDisksThatAllTurnSlowAtOnceCostNoElection`. The test of the wrong guess, `TestALongWriteOnSlowDisksCostsNoElection`, passes with no fix, and stays for the case that it covers.
