# Clients keep to the nearest zone, and spill over by its backlog

## The problem

`three-sites` had a p99 of 116 ms at a tenth of its peak, against a mark of 100. Submitting took about 31 ms beyond the roll call, where a majority is 10 ms away.

## The floor

[The model](roll-call-datagrams.md#the-floor) has the real crowd, map, picker, prover and judge, and no queues. With the coordinator and the leader in Columbus, a majority 10 ms away and two syncs of 0.7 ms:

| Median, ms | Backend to prover and back | Measuring | Roll call | Asking and saving | Whole | Whole, p95 |
|---|---|---|---|---|---|---|
| Ohio | 1.7 | 6.6 | 2.2 | 13.6 | 24 | 33 |
| Colorado | 19.3 | 20.1 | 21.8 | 13.6 | 77 | 88 |
| Arizona | 27.3 | 12.2 | 29.0 | 13.6 | 82 | 88 |

Over all bettors that is **34 ms at p50 and 87 at p99**. Arizona and Colorado are 7% of them, so they are the p99. The scenario's servers take up to another 0.28 of the last 1%.

## The cause

A client took coordinators within 5 ms of the nearest as equally near. From Columbus that is all six. A check that goes to Chicago makes that trip to ask and again to submit, and its save comes back to the leader:
about 19 ms in all. Through Ashburn, which is also farther from Arizona, it is about 26.

## What was built

- The slack is 1 ms.
- That alone would keep a rush in one zone until it sheds. So a client estimates each coordinator's standing queue as CoDel does, from the least wait of its asks in 50 ms. For each call a random part of that counts as distance.
  A queue of Q ms then shares 1 − d/Q of the calls with a zone that is d ms farther, and none with one farther than Q.

In a test's queueing model, a zone that can take 60% of the calls keeps 43 to 63%, no ask waits 80 ms, and all calls return when it has room. The spill has not been timed on real machines.
A client that is itself short of CPU sees a backlog everywhere, and spreads its calls over zones within that wait.

## What it gains by itself

`regionlab run three-sites --scale 0.1 --seconds 25` on 32 cores. 604218d9 and 6ee52f93 took turns, and differ only in the client. No check was missed, and no cheater passed.

| ms | Before | After |
|---|---|---|
| The wait at p50 | 72.1, 63.9, 59.4 | 45.6, 46.6, 46.7 |
| **At p99** | 140.5, 121.9, 116.2 | **102.0, 101.6, 101.2** |
| Arizona at p50 | 116, 107, 105 | 91, 93, 93 |
| Colorado at p50 | 111, 103, 101 | 86, 89, 89 |
| Asking at p50 | 6.9, 6.3, 6.0 | 1.8, 2.0, 1.8 |
| Submitting at p50 | 45.7, 41.3, 38.8 | 26.0, 26.8, 26.2 |
| The stage `save` at p50 | 27.8, 25.6, 25.0 | 16.2, 17.7, 16.9 |
| Confirmed, of the provable with a hint | 96.8, 98.2, 98.3% | 98.1, 98.0, 93.8% |

**The mark is still missed**, by 2 ms at this scale. The last run also confirmed under 95%. The lab's own delays were higher in it than in the other two, but the cause was not examined.

| What is left of Arizona's 10 ms over its floor | Measured, p50 | Floor |
|---|---|---|
| Asking, of which 0.4 ms is in the coordinator | 1.8 | 0.7 |
| Measuring, over the flight | 1.9 | 0 |
| Opening and judging | 0.8 | 0.5 |
| `commit`: the trip to Chicago, the follower's sync, and its wait for the sync before | 13.9 | 10.7 |
| The rest of `save`: the hop to the leader, and the coordinator's mark, which also waits for the sync before | 3.0 | 1.2 |
| Between the client and the coordinator's stages | 1.4 | 0.5 |

The stages' buckets are 41% wide, so the two rows of the save are good only to about 2 ms.

At the whole peak on 27 virtual machines, in one run, the wait was 102 and 237 ms. Each hop there adds about 2 ms, and the verifiers' hosts lost a fifth of their CPU. Measuring was 17.5 ms over the flight at p50.
The two coordinators in Columbus used about 4 of their 8 cores, yet asking, judging and signing took 11 ms on average there. That queueing is the product's, and is not explained.
One suspect is that a stream's lock is held while its answers are written.

## Not built

| Idea | Why not |
|---|---|
| Submitting Arizona's checks in Chicago | Its roll call is about 4 ms shorter, and the trips cost 14 more. |
| Replicating while the roll call is out | The verdict would be saved before its verifiers had answered. |
| Syncing the mark while the entry is replicated | A mark of an entry that is never committed looks like a rollback. |
| A third follower that the leader feeds itself | It would hide one follower's slow sync, for half as much again on the leader's link. |

## Pings

The lab's engineer, a model, saw 400 clients swamp a small machine with pings. One call that was owed for 60 ms made a client ping every coordinator. It now pings the quiet one, and two more in each round until one has answered.
With twelve coordinators that is three pings in place of twelve. If only one of the twelve is alive, the Go client finds it within 220 ms.

## Open

After Columbus was cut off for 6 s, the lead stayed in Chicago for the run's last 14 s, on four crowded cores. That costs every check 10 ms. A move must gain 8 ms after the leader's queue is taken off, so under load it may never be made.
