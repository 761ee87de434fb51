# Copies of most replicas are a second ledger

**Found by** its author, by reading, and shown on a cluster by an independent tester (a model).

**How it showed.** Two of three replicas ran twice, a partition moved, and one challenge got two verdicts.

**Cause.** The copies and the third replica hear every voter, so they need no proof. The originals are a majority too.

**Open.** The tester's script now holds, since coordinators that reach the copies as they start take up a fence. One that stays with the originals does not. The copies' side then looks like a restart of two replicas beside a dead coordinator, and the other like one dead replica and one dead coordinator. Both must serve. A cure would have each coordinator stop whenever it loses most verifiers, by a lease, which was not built.

With an archive in reach, [the backup stops the copies](rollback-of-every-node.md) if it has a verdict that they lack when they start. It does not stop copies that start at once.

A second developer (a model) checked this by reading, and tried the verifiers as arbiters. The copies' side can tell most verifiers that it has begun. But the originals' coordinator sees no event, so it would have to ask them before each verdict, or hold a lease that outlasts their restarts. So a cure exists, and is that lease. It was not tried in code.

**Test.** `TestKnownACopiedMajorityIsASecondLedger` is expected to fail. So is `TestKnownAReplicasMemoryThatIsResumedTwiceVotesOnBothSides`.
