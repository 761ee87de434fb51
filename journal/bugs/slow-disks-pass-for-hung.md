# Disks that are all very slow pass for hung ones, and cost elections (fixed up to 1.5 s a write)

**Found by** a second reader (a model) of [the leader that resigns](../lasting-faults.md), in the simulation of consensus. No run broke a promise or stopped for good.

**How it shows.** Every disk takes a second or more for a write, each 275 ms more than the one before, and one entry is proposed at each tick for 60 s. Each figure is from one run.

| Replicas | Quickest disk | Leader crashes | Terms, without and with 34d6aaae | Seconds with no leader |
|---|---|---|---|---|
| 5 | 1 s | No | 5, 6 | 2.8, 3.5 |
| 5 | 1.5 s | No | 9, 15 | 5.1, 9.5 |
| 5 | 2.25 s | No | 15, 14 | 11, 13 |
| 5 | 3.75 s | No | 16, 16 | 17, 19 |
| 3 | 2.25 s | Yes | 3, 4 | 2.8, 5.6 |
| 3 | 3.75 s | Yes | 4, 5 | 4.5, 12 |
| 5 | 3.75 s | Yes | 4, 5 | 4.3, 8.9 |

The other 17 cases were the same either way, among them all in which the leader's disk was quick. These runs tell no replica how long writes take, as a real one is told, so the terms without that commit are probably too many.

**Likely cause.** `blocksAMajority` takes a commit that is 1.5 s late for one that never comes. And a voter that has just stalled counts as working, on a peer's word, for 300 ms longer than as reached.
`hangs` holds a pre-vote back behind any write of over 2 s.

**With real replicas,** in fake time, the cause is `blocksAMajority`. Three with equal disks had 14 elections in a minute at 1 s a write, 9 at 1.5 s and none at 0.3 s. Five with disks of 0.3 to 1.4 s had 13 to 16.
Without that rule they had none. Nor had they when it also required that nothing has committed in those 1.5 s, as `n.commit > n.ago(slowTicks).commit` does.

**Fix.** It now requires that. A write of over 1.5 s can still pass for a hung one, and such disks miss every check anyway.

**Test.** `TestEquallySlowDisksCostNoElection`.

## A new leader that never commits

**Found by** new seeds of `TestRandomFaultsOnSlowDisksAndLongRoutes`: 1000187, 1000391, 1000481 and 1000901, of the first thousand. Writes took 0.9 to 1.4 s.

A new leader commits nothing until its followers have caught up. It resigned after 1.5 s, was elected again, and so on for ever. Each follower had just said that it was stalled, and so was not reached, while another's older word still counted it as working.

A follower's own word now outweighs another's. A leader that reaches everybody can then never resign by this rule, however long a write takes. `TestALeaderThatReachesAllItsSlowFollowersDoesNotResign` shows it.
That also keeps `TestEquallySlowDisksCostNoElection` passing without the earlier fix, so its planted bug now turns this rule off instead.
