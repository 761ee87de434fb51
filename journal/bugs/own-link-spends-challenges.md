# A coordinator that loses its link to some verifiers spends the checks in flight

**Found by** an independent tester (a model) of the core.

**How it showed.** One coordinator is cut off from two of five verifiers, and its peer hears all. A submission that reaches it just then is INCONCLUSIVE, where `unavailable` is promised, and a twin at the peer is CONFIRMED. By reading, this lasts for 0.5 to 0.8 s. Nothing is wrongly confirmed.

**Cause.** The roll call ends in the tick in which the roster gives the verifiers up. `countedElsewhere` uses only `Reach.Better`, which is empty until the peer has next been asked and has answered.

**Fix.** A submission with a report from a verifier that is down here waits until the other coordinators have been asked since that loss. They are asked twice, a tick apart, since one may notice a real death a moment later.

Retry-later in place of the wait was not built: every real death would then have sent its checks round all coordinators.

**Cost.** Submissions in the first moments after a verifier's death wait up to 0.2 s and a round trip longer, or 1.2 s if another coordinator is frozen.

**What cannot be had.** A coordinator that loses some verifiers and every other coordinator at once cannot tell that from their deaths, and signs.

**Test.** `TestASubmissionWaitsToLearnWhetherALossIsThisCoordinatorsOwn`. The tester's case showed the bug on a cluster before the fix, and not after.
