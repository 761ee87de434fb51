# A cluster started from copied disks erased in the real archive

**Found by** a reader of the manual, which admitted it.

**How it showed.** An erasure in the clone rewrote the real cluster's only copy.

**Cause.** A clone has the same history, and so the same claim.

**Fix.** The leader writes its epoch and a mark to the archive every 10 s, and commits an empty entry if it is idle. A ledger whose log lacks the mark only reads. One of another epoch waits until the holder has stood still for 30 s. The mark alone would let a clone that starts at once win the race. The wait alone would let it in whenever the real cluster is down. A clone of a ledger that has not run since the copy is the same as a restart, and no rule can tell them apart.

**Cost.** One small put and one empty entry every 10 s. Archiving and purges wait 30 s after a new epoch.

**Test.** `TestALedgerFromCopiedDisksLeavesTheArchiveAloneUntilItTakesOver`, `TestALedgerThatHasStartedAfreshWaitsUntilTheHolderStandsStill`.
