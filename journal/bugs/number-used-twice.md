# A stranded verdict gets a number that a lost one had

**Found by** an independent tester (a model), on a cluster.

**How it showed.** As [with a second verdict](k4-stranded-entry.md), but the others gave the stranded verdict's number to another challenge.

**Cause.** Numbers jump only after the old tail is applied.

**Open.** To number that tail after the jump would sign a returned verdict again with another number, in the case that looks the same.

A jump at every election was tried, as three lines in `Store.Apply`. It cures this in the test, but not the second verdict. It was not kept: `seq` then jumps at each failover and each roll, which `TestNumbersDoNotJump` and the lab's checks
of gaps rule out. So this cure is left, at the price of those checks. With an archive, [the backup now stops such a ledger](rollback-of-every-node.md) if it has any of the lost verdicts.

No other cure exists. The stranded verdict must keep the next number, since it may have been returned with it. So the new leader must not give that number, and it cannot tell a failover that strands a verdict from one that does not. Either every failover leaves a gap in `seq`, or this stays.

A jump only after a possible rollback is too late, since the number's first use follows an ordinary failover. Having the leader drop that tail [was built, and undone](k4-stranded-entry.md).

**Test.** `TestKnownAStrandedVerdictOutlivesARollbackThatNobodyNotices` is expected to fail.
