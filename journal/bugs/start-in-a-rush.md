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

**Cause.** The drill restarts a coordinator as the replicas wake. That one has no budget, and admits all it is asked, about 2,000 checks a second, until it has seen the ledger's wait rise.
In the runs that failed it had admitted over 1,800 checks in its first three seconds, and in the others at most about 1,700. Their saves outlast their 5 s and are sent again, which takes the link from new ones.

- If its first answers come through the stall's queue, after 170 to 410 ms, it takes that for the round trip, and waits for three of them.
- In one run it limited after 200 ms, but its budget then rose again for a second.

**Tried.** The cap in the table addresses the first. Admission's tests pass with it, but the drill failed as often, so it was not kept.

**Not tried.** A coordinator that has just started could bound its open saves by what it has seen served, as TCP's slow start does, or ask a peer for its budget.
It must not refuse on a long route, or when it takes over a dead peer's load.
