# A restart with a million servers

> The first attempt's changes [did not land](refused-work.md). [A second](#a-second-attempt) built four of them again.

Profiled and changed by one engineer, a model. In [the first run of a million](million-servers.md), states took 82 s to return at a killed coordinator. The mark is 10 s.

## Where the time went

One replica and one coordinator had a million servers, enrolled from ten shuffled lists. They had no agents, and so no verdicts. Each figure is one restart on four shared cores, which took 23.5 s.

| Stage, in turn | Time | CPU |
|---|---|---|
| The coordinator copies the catalog | 7.9 s | 18 s at the replica, and 6 s here |
| Its worker starts, and copies it again | 8.5 s | The same |
| The worker loads the progress, and takes a census | 7.1 s | 16 s |

With agents, up to 400,000 verdicts were then folded on one core.

## What was changed

| Change | What it gains by itself |
|---|---|
| A scan reads its values in the order of their revisions, in which they lie | A copy costs the replica 14 s of CPU, down from 18 |
| A list is saved by name, so neighbouring keys have neighbouring values | 5.6 s, down from those 14. Servers that join one by one in no order gain nothing |
| The worker copies the catalog while its coordinator does | **Not shown.** Four cores are full either way, and there it took 20.7 s against 17.0, in one noisy run each. It can save one copy's time only with idle cores |
| Verdicts between two other events are folded on every core | Not measured alone. `BenchmarkCatchingUp` is for that |
| Parts load in random order, since neighbours share a lock. The two indexes and the sites are built in parallel | Not measured alone. The indexes and the sites took 2.1 s of one core |
| A waiting status takes a census as soon as there is one. It used to wait for the store that follows, of 100 MB | Found by reading |
| A caller's timeout no longer ends the building of the indexes, after which the progress was loaded again | Found by reading, and has no test |

## Together

Three runs each, in turn, on 32 quiet cores and under one lab, with three restarts in each:

    regionlab fleet scale --servers 60000 --interval 25s --length 30s --balanced 0.95 --slow 4

| | Before (217042ec) | After (1b3a6bb8) |
|---|---|---|
| Agents are answered again | 0.67 to 1.19 s | 0.51 to 0.79 s |
| States are back | 2.04 to 2.36 s | 1.15 to 1.56 s |
| One site's status | 10 to 69 ms | 10 to 21 ms |
| The first statement for ten | 0.67 to 1.44 s | 0.72 to 0.81 s |
| Later ones | 14 to 56 ms | 12 to 22 ms |
| Honest servers that were ever flagged | 0 | 0 |

These runs lasted about two intervals, so hardly any server could have turned silent. They say little about false flags.

**The mark is not shown to be met, and is probably still missed:** a million is 17 times as many. The final code restarted the million without agents once, and took 27.6 s and 61 s of the worker's CPU.
That was just after midnight, so the worker presumably had to end and store the day first. A status waits for that.

The cause that remains is that each of two processes decodes every server's JSON, and the worker goes through every record several times. That is about 40 s of CPU before any verdict, at a low priority for over half of it.

## Designs that were not built

| Design | Why not |
|---|---|
| Copy the catalog in the order of its revisions | No seeks at all, but it passes every past day and deleted key, so a start would grow with history |
| The coordinator hands its copy to the worker | It saves the replica 5.6 s, and no decoding |
| Answer from the stored progress, before the later verdicts are read | That can be two minutes old, and a status is promised to be at most one |
| Pass a status on to another coordinator meanwhile | Clients can already ask another, and it does nothing when all restart |

## Wrong guesses

- An earlier profile found no single large cause. It ran on the tests' ledger, and the largest was in the real replica.
- Sorting a scan's seeks looked enough. But a shuffled list spreads one page's keys over thousands of revisions.

## Past days stay on the replicas

A day has the accounts of a progress, and not its memories. A million servers' whole progress takes 100 MB, so their days take under 37 GB a year on each replica, and 9,000 servers' under 0.33 GB. These are computed bounds.
No start reads them, but a replica's snapshot has them, so with a million it could pass 4 GiB within two months. That was not tried.

They were left because only replicas can reach the archive, and it holds only what they pack. Days would need a new kind of object, with a hash in the catalog, that backups, restores and a change of bucket all know of.
The other design is to delete days once the tenant's retention has passed. It is simple, but statements are promised to outlast retention.

## A second attempt

By another engineer, a model. **The mark of 10 s is still not shown, and no change below has a measured gain.** These did land.

### The roofline

From one profile of a worker with 100,000 servers and as many verdicts to read, on two shared cores. It is flat: no function has over 5% of its own.

| Work | µs each | For a million, and 400,000 verdicts | Runs on |
|---|---|---|---|
| The replica's scans, for two copies | 13 a server | 13 s | 4 pages for each reader |
| Decoding rows, in each of two processes | 6 a server | 12 s | Half of each one's cores |
| Loading the progress | 4 a server | 4 s | 16 goroutines |
| Decoding a verdict | 5 | 2 s | Every core of the worker |
| Folding it | 19 | 7.6 s | One core before, and now every core |
| The census | 6 a server | 6 s | Every core of the worker |
| The timeline and the sites | about 2 a server | 2 s | One core |

That is 47 s of CPU. So 10 s needs five idle cores at the least, whatever the order of the work. With the worker's 16 of 32, the stages in turn come to about 6 s. Both figures are computed, and leave out the collector, which works hardest near the worker's limit.

### The changes

| Change | Computed gain on 32 cores | Measured |
|---|---|---|
| Verdicts between two other events are folded on every core (90bd07c4) | 7 s | None on two cores, where the worker has one. It is the likely cause of 80 MiB more at the peak |
| The worker copies the catalog while its coordinator does (bd05476d) | One copy, about 2.5 s | None on two cores. There agents waited up to 0.5 s longer |
| A long list is saved by name (7ca8d90e) | The first attempt's 14 s of the replica's CPU to 5.6, with sorted seeks, which were not built again | No. Programs that take turns share the first one's lists |
| The first census is answered before a store that is due (138abaa7) | One store of 100 MB | No |

### Every run

`regionlab fleet restart` has no agents: each verdict repeats one of 500 real checks, and goes straight to the ledger.

| Run | Result |
|---|---|
| 100,000 servers and 100,000 verdicts behind, two shared cores, in turn | Before 8.2, 7.7 and 6.7 s. After 8.0, 7.2 and 7.2 s. Single earlier runs gave 6.9, 6.2 and 7.6 s before, and 7.7 after, two of them while profiling |
| A million, on 32 cores whose host stole almost as much time as they used | Enrolling and checking took 347 s, where 200 were expected. The run's 390 s ended before the first restart was timed |
| A million with `--rounds 2 --interval 3m`, on two shared cores | The eighth list outlasted its request after 7 minutes, and the lab did not repeat it. It does now |
| 100,000 with `--rounds 1 --interval 20s` | No flag and no incident in 150,500 verdicts |
| 100,000 with `--rounds 3 --interval 30s` | No flag, at the end or in the feed, and no incident in their statement, in 302,500 verdicts |

Those counts say little of a million in the field. All 500 samples were CONFIRMED, they are drawn independently, and no agent can fall behind.

What stands in the way is a quarter of an hour on 32 cores:

    regionlab fleet restart --program bin/regioncheck --program OLD/regioncheck
    regionlab fleet scale --balanced 0.75 --slow 4

### On 32 cores

`regionlab fleet restart` then ran once on a quiet machine, with ecbe48a7 and e260b199 in turn on the same million servers, 390,000 verdicts behind. The host took under 0.1%. Enrolling and checking took 261 s.

| | e260b199 | ecbe48a7 |
|---|---|---|
| States after a restart, s | 21.6, 22.1, 22.2 | **14.2, 12.6, 13.8** |
| Agents are served after, s | 6.2, 5.7, 6.4 | 7.7, 6.6, 7.0 |
| CPU of the replica, the coordinator and the worker, median s | 31, 12, 45 | 28, 12, 51 |

- **The 10 s are missed.** The changes gain 8 s together, and agents wait about 1 s longer. Each change's own gain was not timed.
- The 82 s of 0.7.0 were beside a million agents on full cores, so they do not compare.
- All million were confirmed after each restart. They repeat 500 real checks, so that is no count of false flags in the field.
- The work is 90 s of CPU, where 47 were computed. Half of the wait passes before the catalog has been copied, and the replica's scans for that take over twice what was computed.
