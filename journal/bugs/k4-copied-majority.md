# Copies of most replicas are a second ledger

**Found by** its author, by reading, and shown on a cluster by an independent tester (a model).

**How it showed.** Two of three replicas ran twice, a partition moved, and one challenge got two verdicts.

**Cause.** The copies and the third replica hear every voter, so they need no proof. The originals are a majority too.

**Open,** and outside the fault model. The tester's script holds, since [a coordinator that has heard the copies refuses the originals](../committed-is-final.md#a-guard-that-the-fence-gave). One that stays with the originals does not. The copies' side looks like a restart of two replicas beside a dead coordinator, and the other like one dead replica and one dead coordinator. Both must serve.

With an archive in reach, [the backup stops the copies](rollback-of-every-node.md) if it has a verdict that they lack when they start. It does not stop copies that start at once.

## The verifiers as arbiters

Two more developers (models) tried these on paper. In each case the originals l1 and l2 are with the coordinator c1, and their copies are with l3 and c2.

| Rule | Result |
|---|---|
| The copies' side tells most verifiers that it has begun | c1 sees no event, and goes on |
| A coordinator serves only under a lease from most verifiers, and a new epoch waits until earlier leases have ended | c1 returns a verdict after the copies were made, and is cut off before its next renewal. The lease ends, and c2 serves a log without that verdict. A lease says who may serve, and not what was returned |
| Most verifiers sync a verdict's mark before it is returned, and a start reads half | c2 reads them while the two logs are still equal. Both sides then write marks, and neither reads again |
| The same, and each acknowledgement brings the other coordinators' marks, which the ledger must have before the verdict is returned | No counter-example while only replicas are copied. Any two verdicts share a verifier, so the later one's coordinator reads the earlier one's mark. It fails if half of the verifiers are copied too, or have been replaced since the copy |

So the last rule is a cure for copied replicas, and **it was not built**. It is a second replication protocol, with a new message and a sync at every verifier. Each verdict would wait for over half of the fleet, which spans continents, so no check could meet the target of 100 ms. And no check anywhere would be answered with half of the verifiers down.

With replicas and coordinators alone there is no cure. Each side holds just what it would after a fault that it must survive, as above. The same goes for one memory that is resumed twice: its second side looks like a plain failover.

**Test.** `TestKnownACopiedMajorityIsASecondLedger` is expected to fail. So is `TestKnownAReplicasMemoryThatIsResumedTwiceVotesOnBothSides`.
