# An erasure takes young verdicts while every clock is ahead

**Found by** the developer (a model) who mended [retention](all-clocks-ahead-expire.md), by reading.

**How it shows.** If the clocks of all nodes leap by more than a tenant's least age, an erasure covers verdicts that it should keep.

**Cause.** The least age is counted by dates.

**Fix.** It is counted in measured time, as retention is.

**Cost.** A stop of every replica, or a leap of the clocks, does not count towards the least age until that is set again, so an erasure keeps that much more.

**Test.** `TestALeastAgeHoldsWhenEveryClockIsAhead`.

**Open.** A period or a least age that is set while every clock is ahead accepts the wrong date. `TestKnownAPeriodThatIsSetWhileEveryClockIsAheadDeletesNothingEarly` shows it.

**What was tried.** `DateAtAge` was made to believe no measured leap, which cured that unless all replicas had restarted too. It was taken back, since the drill `retention` lets its days pass by such leaps, and nothing then expired. The fix needs that drill to age verdicts in another way first.
