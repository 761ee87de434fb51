# Three zones on many machines

## The runs

The aim was 1,000 machines. They could not be had, so these ran at e49f021 on 250 virtual machines (the one looked at was an
AMD EPYC): 227 verifiers of the planned fleet on a core each, six coordinators of eight cores, five replicas of four, and twelve
load hosts of eight. Real delays of 20, 45 and 62 ms lay between the zones, and all traffic crossed tunnels that use the
machines' own cores. Each figure is from one run.

The scenario was `zones.json` with that fleet, 75 s long, split with `--real-zones`. The first zone, which had the leader, was cut
off from 23 to 35 s. Columbus's five verifiers were killed from 48 to 60 s. At about 63 s a follower lost its power and its unsynced
writes, and it was started again 4 s later.

| Map not slowed | A third of the peak | The peak, 18,000 a second |
|---|---|---|
| Promises | All held, over 386,438 checks | All held, over 1,160,132 |
| Honest checks with a verdict | 100% | 99.22% |
| Added by the machines' links to a round trip, p50 and p99 | 1.5 and 6.6 ms | 21 and 290 ms |
| Wait outside the zone's and the metro's faults, p50 and p99 | 63 and 106 ms | 244 ms and 12.7 s |
| The zone cut off: longest pause | 583 ms | Hidden by the queues |
| The same: p99 before, from 2 s in, and 10 s after | 101, 187 and 93 ms | 26, 13 and 11 s |
| The metro dead: p99 before, from 2 s in, and 10 s after | 95, 92 and 98 ms | 11, 13 and 5 s |

With the first zone gone, the links add 20 ms to each of two calls and 25 ms to a save. So the best p99 would be about 166 ms.
At a third of the peak the slowest honest check took 9.9 s, which is not explained.

At the peak, the links between the machines appear to be the limit. Round trips to verifiers grew fourteenfold, while no verifier
used over 0.3 of a core, no coordinator over 5 of 8, and the lab's own lateness stayed under 1 ms. The tunnels were not measured
alone. These runs therefore say nothing of the product's wait at the peak.

## What could not be measured

- **The highest rate.** A climb towards 70,000 a second, on a map slowed ten times, held about 17,000 verdicts a second and then
  fell behind in the same way. All promises held.
- **The confirmed share.** In that run the links' queues left 0.7% of provable checks confirmed. The results of a slowed run at a
  third of the peak were lost before they were read. With no slowing, 1.5 ms is 150 km, and 1.5% were confirmed.
- **The survey.** The lab cannot put distance between verifiers on separate machines, so they were exempt from it.

## Idle cost and start-up

| | 227 verifiers, each on its own machine | 977 verifiers and three coordinators on one busy machine |
|---|---|---|
| From starting the processes until every verifier had joined and every coordinator heard all | 12 to 13 s | 80 s |
| A coordinator's cores at ten checks a second: mostly heartbeats, check-ins and tests of routes | 0.18 to 0.31 | 0.49 |
| A verifier's | 0.004 to 0.008 | 0.003 |

## Far coordinators were cold

On one machine of 32 cores at a third of the peak, before 546e64e, the p99 from 2 s into the zone's cut was 0.9 to 1.8 s in three
runs, and asks waited up to 2 s. Clients keep to the nearest zone, so the next had never been asked for any region. It had to fetch
each border from a ledger with no leader, and plan for about 25 ms, one region at a time. Coordinators now plan ahead. On the 250
machines the longest ask took 0.6 s, but the two settings differ in more than that change.

Sending a trickle of asks to far zones would also have warmed them, but only for common regions, and at a cost in the tail.
