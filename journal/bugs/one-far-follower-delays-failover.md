# One follower's grace delays every failover

**Open.** It came with [the fix for a full link](capacity-falls.md).

**Found by** the tester of that fix (a model), on real processes.

**How it shows.** The route from the leader to one follower grows to 260 ms, and the leader freezes. There is no verdict for 1.3 s, and about 50 asks are refused. Before the fix it was 0.3 s, and none.

**Cause.** That follower does not count the ticks that its grace excuses, so `doubtLeader` refuses the healthy follower's pre-vote.

**Tried.** Counting excused ticks in `doubtLeader` gave 0.30 and 0.36 s. But one run of a fall in capacity then had an election, on crowded cores and with no run beside it to compare. So it was left out.

A second developer (a model) confirmed the cause in the simulation. To the follower that has grace, the two cases look alike: it has a queue on its way to the leader, the leader falls silent, and a peer campaigns. Only the candidate knows whether its own way had a queue, and at the start of a fall in capacity it may not know yet. An election on a full link costs far more than this second, so the grace stays.

**Test.** `TestKnownOneFollowersGraceDelaysAFailover` is expected to fail.
