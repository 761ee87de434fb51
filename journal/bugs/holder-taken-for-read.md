# The test of abandoned reads took the holder's listing for one

**Found by** `TestReadsEndWhenTheirCallersLeaveAndHoldUpNoOtherTenant` itself, once, under the race detector on a crowded machine.

**How it showed.** Not every call that the test had held up ended when the callers left. The replica logged that it could not put `holder.json`.

**Cause.** The test was wrong. It takes any call to the archive with at most 8 s left for a read. The leader lists the holder's versions with 4 s, and no caller ends that.

**Fix.** The test lets calls with at most 4 s pass too. Its limits and what it requires of the reads are unchanged.
