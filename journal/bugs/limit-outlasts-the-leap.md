# A limit outlasts the leap

**Found by** the whole `herd` on 61 machines, at 29b16a4b. One developer (a model) traced it. **Fixed** since, as [a later entry](../hopeful-aim.md) says. The rest describes the time before.
The run kept no trace of the bank, so **the rules below were found in the simulation,** with the order of events taken from the run's logs. No cure has run on machines.

## What shows

1.65 million of 2.07 million refusals said "the ledger is full", while the replicas were half idle.

| Second | 21 | 22 | 24 | 26 | 28 | 30 | 33 | 36 | 42 | 44 | 46 | 48 | 50 | 53 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Admitted, thousands | 70 | 33 | 43 | 52 | 60 | 75 | 82 | 0 | 4 | 16 | 19 | 55 | 65 | 94 |
| Submitting, p50 ms | 385 | 345 | 102 | 104 | 112 | 141 | 147 | - | 119 | 82 | 80 | 89 | 106 | 145 |

86,000 were due in second 21, and 100,000 from then on. The leader's zone was cut off from second 35 to 47.

## Causes

**Both cuts met a real queue.** In the leap the leader's host took 20 to 29%, and about 50,000 verdicts a second came back. At 22.3 s it handed the lead on, having put its own cost at 219 ms and the next replica's at 48.
After the zone's loss no verdict came for 2.7 s. The new leader handed the lead on at 38.6 s, with a cost of 226 ms for 52, while the backlog remained.

| What | Rule, in `internal/base/credit` |
|---|---|
| The cut in the leap | `full`: a steep rush whose wait grows, in four plays of four. The capacity then follows the slow leader's service, and the next leader starts from it |
| **The slow climbs** | `steer` grants the capacity and 60 ms of work in two feedback delays. With checks that are submitted 0.3 s after their asks, that is at most 6% more. It grants 15% more only under a queue of 15 ms, and the spread of the waits alone counts for 20 to 40. So the budget rises by about a tenth a second |
| Their first second or two | The floor is that of an idle ledger, so a loaded one looks busy until a drain has ended |
| **The low start after the zone's loss** | `recovery` keeps the capacity from before a stall, but grants carried the one that the backlog had lowered. So the second new leader returned to 5,330 a second, and not to 12,345 |

Starved coordinators are not needed. The simulation climbs as slowly with none, and with hosts that take 0, 15 and 30% it is up to a second later. Starved verifiers were not simulated, except as that lag.

**Not explained:** the run stood near 19,000 from second 44 to 46, and tripled within two seconds of the zone's return. That is faster than `steer` climbs.
Up to 120,000 checks had been in flight, so the forecast may have taken them for slow provers'. It did not in the simulation. The fall from second 56 was not studied.

## Cures

1. **Climb** (ba30cbe8). After two feedback delays with no queue, the leader's budget is half more than the service, until a queue comes.
2. **Hand on** (ba6db1d3). A grant carries the capacity from before a stall, until the recovery has ended.

The simulation plays a tenth of the load on 21 coordinators, with capacity for 1.1 times the peak. Each cell has four plays: two seeds with no stolen time, then two with it and 15 ms of jitter.
A lasting overload has 1.8 times the capacity. In the flood, three times the capacity is asked, and half of that capacity has just returned.

| Way | Refused in the leap, thousands | After the zone's loss | p99 in a lasting overload, ms | p99 in the flood, ms |
|---|---|---|---|---|
| Before | 17.9, 17.6, 18.3, 18.9 | 31.3, 31.4, 33.7, 31.6 | 132, 140, 329, 294 | 138, 156, 279, 257 |
| Climb | 16.1, 15.7, 18.1, 16.7 | 24.1, 24.1, 28.2, 26.8 | 150, 152, 329, 294 | 256, 266, 391, 307 |
| Hand on | Not played | 21.3, 21.0, 24.5, 23.8 | Not played | Not played |
| Both | Not played | 21.3, 21.0, 24.5, 23.7 | Not played | Not played |
| Lift the limit after a second with no queue | 16.0, 15.6, 18.1, 16.7 | 23.1, 22.7, 26.0, 24.8 | 132, 539, 329, 294 | **1,577, 1,404, 1,899, 1,710** |
| Climb after one delay | 15.0, 14.7, 17.5, 15.7 | 23.9, 23.9, 28.2, 26.3 | 332, 300, 457, 341 | 326, 327, 340, 340 |
| Climb, and begin a limit with a floor near the usual wait | 15.7, 15.5, 16.8, 15.6 | 22.9, 22.8, 26.7, 25.3 | 152, 149, 351, 293 | 256, 266, 391, 307 |

Most of what is still refused falls in the seconds when the ledger really is slow. With both cures, 86 to 100% is admitted in the first whole second after the backlog of the zone's loss, where it was 44 to 62%.

**The mark of one second is not met everywhere.** With no stolen time 97% of the leap is admitted from 1 to 2 s after the capacity is back, where it was 78 to 80%.
With stolen time that takes until the third or fourth second, and one play of two gained nothing, since the floor waits for a drain. **The cost** is the last column: a climb ends in a queue.

A climb after 1 or 1.5 delays fails `TestARushCostsOnlyRefusals` and `TestChecksThatTakeLongDoNotMakeTheRateSwing`. An earlier first drain gained nothing, and climbing once the service passes the known capacity gained at most 2%.
These trials are 78541cbb, on the branch `leap-trials`. It has a trace of the bank, and `TestX` plays the table.

## Tests

On the branch, `admit/climb_test.go` has a test for each cure and one against a lift. Each catches its planted bug, and they pass on ten other seeds.
The tests of `credit`, `admit` and `coordinator` pass unchanged. With the seeds 1 and 2, the same tests of `admit` fail with the cures as without.
The drill `rush` held in its one run, on a crowded machine, with 798 verdicts in the median second and 569 in the worst.

## Next

1. Have the two commits read, run the full CI on them, and merge them.
2. Play `herd` again, and record each second's `regioncheck_admission_budget`, wait and floor, and whether the forecast set the budget.
3. If the first seconds of a climb are still slow, take the last row of the table. It was not run against the other tests.
4. No budget cures a slow leader. It kept the lead for about 2 s, both in the leap and after the zone's loss.
