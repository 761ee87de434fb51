# A follower of 0.7.0 was counted for entries that it lacked

**Found by** a tester (a model), by reading. A developer (a model) then showed it in the simulation.

**How it showed.** An operator forces the ledger in the middle of an upgrade. A follower of 0.7.0 was left out, still runs, and has committed 30 entries that the force gave up.
The new leader counts it for its own entries of those indexes. It committed 29 that were on its disk alone.

**Cause.** Raft answers an append from before its commit index with that index, and compares nothing. [Probes became empty](../streams.md), so 0.7.0's own check of an append's entries had nothing to look at.
a89d8c3a cured that in the follower, so only in this release.

**First fix.** Before cluster version 4 a probe carried the next entry. A second reader, a model, saw that 0.7.0 compares only entries that it has applied, and that the leader may be unable to read that entry.
The first of those is the case that the simulation showed with this fix in place. The fix is deleted.

**Fix.** Before cluster version 4 the leader believes an acknowledgement of its own term's entries only if the follower has said, in that term, where its log ends, and that end is in the leader's log or before the acknowledged entry.
A follower with a wrong committed entry can never pass that. Every greeting and answer of 0.7.0 already has the end. `consensus/repeated.go` has the argument.

| Not chosen | Why not |
|---|---|
| Refuse a force until the upgrade is finished | A ledger that needs a force cannot finish it |
| Count no follower of 0.7.0 after a force | The majority that was forced may need it |
| Probe again at the acknowledged index | A late answer to the first probe looks the same |

**Cost.** Until `upgrade finish`, a follower that did not vote for a new leader, or whose tail is replaced, counts up to a heartbeat and a round trip later. There is none after that.

**Left.** A leader that itself runs 0.7.0 has that release's gap, for entries that a follower of 0.7.0 has committed and not applied. No later release can mend that program. Release 0.9.0 needs cluster version 4, at which no node of 0.7.0 runs, so none of its clusters has the gap.

**Tests.** `TestAFollowerOfTheLastReleaseDoesNotCountForWhatAForceGaveUp` and `TestRandomFaultsAndForcesInMidUpgrade`. Their followers are this release's, with its comparison turned off. None plays a force with 0.7.0's program.
