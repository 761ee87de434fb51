# An erasure takes young verdicts while every clock is ahead

**Found by** the developer (a model) who mended [retention](all-clocks-ahead-expire.md), by reading.

**How it shows.** If the clocks of all nodes leap by more than a tenant's least age, an erasure covers verdicts that it should keep.

**Cause.** The least age is counted by dates.

**Fix.** It is counted in measured time, as retention is. For both, a leap of the clocks is now never believed. Setting a period used to accept any leap before it.

**Cost.** A stop of every replica does not count towards the least age until that is set again, so an erasure keeps that much more.

**What is left.** All replicas restart on clocks that are ahead, like every other node's, and the period or the least age is set while they are. That is the same, in every byte that any node reads, as a long stop after which somebody asks for what is older to go. At cluster version 1 no leap is recorded.

**Tests.** `TestALeastAgeHoldsWhenEveryClockIsAhead`, and the case "it is set after a leap" of `TestNothingExpiresEarlyWhenEveryClockIsAhead`.
