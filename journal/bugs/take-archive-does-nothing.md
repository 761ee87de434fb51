# `take-archive` succeeded and did nothing

**Found by** an independent tester (a model) of retention and recovery.

**How it showed.** After a start from older disks, `status` still asked for it, and purges stayed stopped.

**Cause.** It made no claim if the history was the same.

**Fix.** It always takes a new turn, and waits until no replica asks for it.

**Cost.** None.

**Test.** `TestALedgerFromCopiedDisksLeavesTheArchiveAloneUntilItTakesOver`.
