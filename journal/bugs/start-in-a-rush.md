# A coordinator that starts in a rush can admit too much

**Found by** a developer (a model), when the drill `rush` failed in CI. **Open.** 0.5.1 has it too.

**How it shows.** On links that carry about 600 saves a second, verdicts fall to a fraction of that, or to none, for up to seven seconds. The other tenant loses its share, and once the lead moved.
No verdict was wrong or lost. Go by the drill, which fails now and then:

    go run ./lab/promises local --dir /tmp/run --scenario rush

| The drill alone on four cores | Runs that fail |
|---|---|
| 0.5.1 | 2 of 5 |
| 0.6.0, in development | 1 of 9 |
| The same, waiting at most 250 ms before it limits a rush | 1 of 9 |

| On three or four cores, with other tests on the rest | Runs that fail | Admitted in its first 3 s |
|---|---|---|
| 0.6.0, in development | 1 of 9 | 1,192 to 2,096 |
| A slow start | 1 of 12 | 1,192 to 1,682 |
| A slow start that holds only after 400 ms | 1 of 3 | Not counted |

**Cause.** The drill restarts a coordinator as the replicas wake. That one has no budget, and admits all it is asked, about 2,000 checks a second, until it has seen the ledger's wait rise.
In the runs that failed it had admitted over 1,800 checks in its first three seconds, and in the others at most about 1,700. Their saves outlast their 5 s and are sent again, which takes the link from new ones.

- If its first answers come through the stall's queue, after 170 to 410 ms, it takes that for the round trip, and waits for three of them.
- In one run it limited after 200 ms, but its budget then rose again for a second.

**Tried.** The cap in the table addresses the first. Admission's tests pass with it, but the drill failed as often, so it was not kept.

The slow start bounded a new coordinator's open saves, for its first 4 s, by 400 or by one second of what it had seen served. It did cut the worst intake, but the drill still failed, once with only 1,211 admitted.
So the guess that the count alone decides was wrong. In that run the new coordinator returned about 10 verdicts in each half second while its peers returned 90: its connection seems to have lost the narrow link to theirs.
Asks also become saves only after a lag, so 1,000 were admitted before the window bound. The first form refused 0.4% of a load that fits in the simulation of a long route, which the second cured. Commit fd6dba47 has the second.

[Credits from the leader](../credits.md), who alone sees all coordinators' queues, were built and taken out again. They failed on thin links before they reached this drill.
