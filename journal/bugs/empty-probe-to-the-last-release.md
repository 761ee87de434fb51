# A follower of 0.7.0 could be counted for entries that it lacks (fixed, but for two cases)

**Found by** a tester (a model), by reading. It was in no release, and no run has shown it.

**How it would show.** An operator forces the ledger in the middle of an upgrade. A follower of 0.7.0 has committed entries that the force gave up. The new leader counts it for its own entries of those indexes,
and may return a verdict that no majority has.

**Cause.** [Probes became empty](../streams.md), and Raft answers one from before its commit index with that index. a89d8c3a cured that in the follower, so only in this release.

**Fix.** Before cluster version 4 a probe carries the next entry. Raft's search stops where the logs part, so that entry shows the conflict, as 0.7.0's probes did. It costs one read in the leader's turn for each such probe.

**Left.** If the leader has packed that entry, or finds it damaged, the probe is still empty. Otherwise a follower that is far behind would never be offered a copy.
The leader refuses a follower whose last applied entry differs from its own, so this also needs that follower to have applied more than the leader has.

**Test.** `TestAProbeHasAnEntryWhileAFollowerMayBeOfTheLastRelease` checks the probe. None plays a force with a real follower of 0.7.0, and nobody else has read this fix.

A second reader, a model, found the other case by reading. 0.7.0 compares only entries that it has applied, so one that it has merely committed shows it no conflict. Two replicas of 0.7.0 have that gap too.
