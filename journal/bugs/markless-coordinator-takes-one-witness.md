# A coordinator with no marks took one verifier for a witness

**Found by** an independent tester (a model), by reading [the fix that asks for half](k2-witnesses-unreachable.md).

**Cause.** Two exceptions are meant for a ledger that has just been recovered. One applied to any coordinator with no marks of its own in a cluster that had ever been forced. The other applied to any that knew no mark at all.

**Fix.** A history is new only if it is later than every mark known, the verifiers' too. Knowing no mark counts only in such a history.

**Cost.** None. In a cluster that was once forced, a coordinator and a verifier that have both lost their marks still pass for a recovered cluster.

**Test.** `TestOnlyAHistoryAfterEveryKnownMarkIsNew`, and `TestAVerifierWithNoMarksIsAWitnessOnlyIfNoneIsLikelyToHaveAny`.
