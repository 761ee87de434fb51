# A longer interval brought back a flag that had ended

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** A server whose `two_places` had lapsed got it again, with a signed incident, when its interval was raised.

**Cause.** An old proof was measured by the current interval.

**Fix.** Each edit first drops the proofs that have lapsed.

**Cost.** None.

**Test.** `TestALongerIntervalBringsBackNoFlagThatHasLapsed`.
