# After a full disk, the feed's next line begins with NULs

**Found by** the tester of the clients (a model), on a cluster, with `audit feed` in a loop whose output was opened once with `>`.

**Cause.** [The fix for a torn line](feed-torn-line.md) cut the file back, and left the offset past its end. The next run inherited that offset.

**Fix.** The offset is put back too.

**Test.** `TestARegulatorFollowsItsOwnRegionAndNoOther`.
