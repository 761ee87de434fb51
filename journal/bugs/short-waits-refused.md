# Admission refused asks at waits of 200 to 500 ms, and blamed the cores

**Found by** a developer (a model), in [runs of the ledger's driver on machines](../slow-commits.md). **Fixed,** but for the cases that end [the design's entry](../slack.md).

**How it showed.** At 100,000 checks a second most misses were refusals, while admitted checks were in time. Some named `cores`, which the driver does not meter.

**Cause.** Repeats were counted in the queue, a limit cut the queue far below what a check can wait, and a coordinator's own limit overruled the leader after a failover. That limit had no name of its own.

**Fix, cost and what failed** are in [that entry](../slack.md).

**Still open.** Of the first twenty draws, two with stalls have 164 and 1,256 of about 55,000 asks refused, and two with a dip in the leap 96 and 1,412. With no admission, those of 164 and 96 have no late check.
No cure was tried beyond those in that entry. `TestKnownAHerdThatMeetsStallsOrADipIsRefusedInPart` is expected to fail.

**Test.** `TestAHerdIsNotRefusedWhileItsBacklogDrainsInTime`, `TestRepeatsAreNoPartOfTheQueue`, `TestACoordinatorWhoseChecksAreInTimeHeedsTheLeader` and `TestASlowCoordinatorDoesNotBlameTheLedger`.
