# Replication on a full link

Without compression a thin link carries fewer saves, and three runs that had passed with 0.3.0 collapsed. In each, the ledger saved almost nothing until the load ended.

## A rush on 1 MB a second

The outside check's `rush` failed about one time in three on a busy machine, always with five replicas, and on separate machines too. The first guess was that admission let too much in.
It did, but cutting the budget alone left two runs of five in collapse. The logs showed one election after another.

| Cause | Change | The drill, with three replicas, at a load average of 50 to 140 |
|---|---|---|
| | None | 2 of 5 pass |
| A new leader got 96 kB from every coordinator at once, and sent it on twice | A window starts at 16 kB, and a request no longer overdraws it | 5 of 6 |
| A follower hears nothing while a message of 256 kB is arriving, which took 850 ms. So the new leader's first append began the next election | Appends and requests of 16 kB | 8 of 8 |
| | The small messages, with the old window | 7 of 8, so both stay |
| A leader's own queue made it look 70 ms farther away than its followers | The queue that its pings meet is not held against it | Not measured alone |

A window of 16 kB at all rates opened too slowly on long routes: the simulation refused 7% after a pause. So up to 48 kB more comes with the rate that was lately saved.
Heartbeats on a connection of their own were not built. Raft sends a probe again for each heartbeat's answer, so large appends would then have flooded the link.

With five replicas those changes ended the elections, but a queue stood in three runs of three. Halving [the least budget](onset.md) made three of four pass. At a load average of 200, four of eight runs fail by the machine's own pauses.
That link now saves 350 to 590 verdicts a second, where 0.3.0 saved at least 515 by compressing records that have no reports.

## A zone that returns

In `zone-returns`, a fed follower was allowed twice the new entries and 20 MB a second more, on a link of 1.75. That allowance had been chosen on links of 600 Mbit/s.

| Catching up | Checks that got a verdict |
|---|---|
| 0.3.0, which sends it all at once, compressed | 99.3% |
| The fixed allowance | 52 to 55% |
| The same, with small appends | 73 to 74% |
| A fixed 80 kB a second, with small appends | 93.5% |
| **The new entries, and an allowance that grows by 12% in each tick, and shrinks by 15% while pings to the feeder are 25 ms late** | 100%, twice, with a p99 under 300 ms |

The allowance is never less than an eighth of the new entries, so a follower catches up even on a link that stays full. Nothing is fed to a silent follower, since that would all arrive as it returned.
The signal is the pings, and not how late saves are: after a zone is lost, saves stay late for 10 to 20 s because their route is longer.
