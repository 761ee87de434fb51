# An erasure takes young verdicts while every clock is ahead

**Found by** the developer (a model) who mended [retention](all-clocks-ahead-expire.md), by reading.

**How it shows.** If the clocks of all nodes leap by more than a tenant's least age, an erasure covers verdicts that it should keep.

**Cause.** The least age was counted by dates. The first fix counted it in measured time, as retention is, but both still accepted the date on which they were set.

**Fix.** No gain of the date in a leap or a stop counts, whenever the period or the least age was set.

**Cost.** Verdicts from before a stop of every replica, a restore or a leap are kept that much longer, up to one whole period. Setting the period again no longer shortens that.

**Tests.** `TestALeastAgeHoldsWhenEveryClockIsAhead` and `TestNothingExpiresEarlyWhenEveryClockIsAhead`.

**Wrong guesses.** A fix for leaps alone was once taken back, since the drill `retention` let its days pass by leaps of the wall clocks. To age its verdicts by a stop would have kept the other half of the bug.
The drill now moves every node's monotonic clock with its wall clock, as real days do.

**What is left.** At cluster version 1 no leap is recorded.
