# A slow start used up a replica's time for marks

**Found by** a reviewer (a model) of the backup fixes.

**How it showed.** In a test. A replica that took a second to read its log served 0.4 s later, though coordinators [get a second](rollback-race.md) to tell their marks.

**Cause.** The second counted from the start of the process, and a replica hears no mark until its folder is open.

**Fix.** It counts ticks from then. A process that is stalled misses its ticks, so a stall uses none of it either.

**Cost.** After a restart of all replicas, the second no longer overlaps the reading of the logs. A replica that opens its folder again, as after a repair, waits it too.

**Test.** `TestASlowStartLeavesTheWholeTimeForMarks`.
