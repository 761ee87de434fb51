# A challenge had expired when it was issued

**Found by** a tester (a model) in [the last check of 0.8.0](../last-check-0.8.0.md), once. Twenty tries with a coordinator alone cut off did not show it again. A later tester (a model) cut a replica off with it, and it showed in 62 checks of 62.

**How it showed.** A zone was cut off, the other replicas restarted, and only some of its routes returned. Its coordinator was ready, and every challenge of its got `challenge_expired`.

**Cause.** The coordinator relayed through a follower that had not applied the last epoch, and took that follower's clock for the ledger's.

**Fix.** A follower tells coordinators the epoch and time of the peer that it would pass their requests to, if its own epoch differs. To stop relaying would have been simpler, and would have cost that zone its service.
Replicas still get its own reading, since they count on from each other's. No format changes.

**A second reader's find** (a model, by reading). That peer can be a follower too, and the one that is behind, or emptied and in no epoch. Its epoch is now taken only if it has one, and has applied as many verdicts.
If both followers had missed the epoch, the old one was still told until the second had caught up. So from cluster version 5 a follower that hears a leader in another epoch tells the other replicas that epoch and its time, beside its own.
That adds about 20 bytes to its announcements, and only while it is behind.

**Tests.** `TestAFollowerThatMissedAnEpochRelaysThePresentOne`, `TestARelayTakesNoEpochFromAFollowerThatIsBehindIt` and `TestTheLeadersEpochPassesThroughTwoFollowersThatHaveMissedIt`. The last passes announcements by hand: that case was never seen on a cluster.
