# A challenge got a second verdict after a rollback

**Found by** an independent tester (a model) of clients' records.

**How it showed.** Two replicas returned a verdict while the third was cut off, and then started on snapshots. The challenge was signed INCONCLUSIVE and then CONFIRMED.

**Cause.** An epoch ended only if no replica had kept running. The one that was behind handed it to the others.

**Fix.** The replicas' notes now stop this ledger. If whole machines go back, the epoch ends: the first replica to recover beside a recovering majority notes the term,
and every later leader hears of that before it leads. [One case remains](../durable-witnesses.md#what-cannot-be-had).

The first version missed a replica that recovered during the election, and so doubted the winner's own term. One run of ten of the test showed it. That winner is now elected again.

**Cost.** Open challenges expire when two replicas of three restart together.

**Tests.** `TestARollbackThatNobodyNoticesGivesNoSecondVerdict` and `TestALeaderKnowsWhenAMajorityHasStartedAfresh`.
