# Retention deleted verdicts early when every clock was ahead

**Found by** the developer of [steady time](../steady-time.md) (a model), by reading.

**How it showed.** If the clocks of all replicas, coordinators and verifiers leapt a year, a year's verdicts expired, for good.

**Cause.** The cut-off was a date, and clocks that agreed were believed.

**Fix.** The ledger already records how much the date gained in each leap and each stop. The cut-off now moves back by those gains, for verdicts from before them.

**Cost.** After a stop of every replica, or a restore, earlier verdicts are kept that much longer.

**Since then** [the least age is counted in the same way](least-age-with-all-clocks-ahead.md), and setting a period accepts no date. At cluster version 1 no leap is recorded.

**Test.** `TestNothingExpiresEarlyWhenEveryClockIsAhead`.
