# An erasure takes young verdicts while every clock is ahead

**Open.**

**Found by** the developer (a model) who mended [retention](all-clocks-ahead-expire.md), by reading.

**How it shows.** If the clocks of all nodes leap by more than a tenant's least age, an erasure covers verdicts that it should keep.

**Cause.** The least age is counted by dates.

**Not yet tried.** Use `Timeline.DateAtAge`. That needs a way to accept the date after a long stop, as setting a retention period is.

**Test.** `TestKnownALeastAgeHoldsWhenEveryClockIsAhead`, expected to fail.
