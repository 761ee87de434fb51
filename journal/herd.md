# The herd

> The change to `Store.Honours` did not land. 88fe700c is not in the history. See [what was kept](refused-work.md).

`herd` asks for 100,000 checks a second, and cuts off the leader's zone. **The cluster does not carry it.** It carries the 45,000 a second that come before the leap, with almost no refusal.

Each column is one run, on [different virtual machines](peak-on-machines.md) with 8 cores, and with 24 coordinators and five replicas. No rule was broken, and no cheater passed.

| | 217042ec, 101 machines | 88fe700c, 98 machines |
|---|---|---|
| Verdicts a second at the peak, and in the best second | 49,410, 88,671 | 66,451, 89,178 |
| Missed in a million (mark 100) | 445,614 | 334,418 |
| Asks refused because the ledger was full | 1.90 million | 1.25 million |
| Commit at p50, ms | 32 | 77 |
| Longest pause when the zone was cut off, ms | 380 | 129 |
| Replicas' CPU a check, µs | 156 | 121 |
| Cores of coordinators and replicas (mark 40) | 61 | 68 |

With 88fe700c, `many-tenants` missed 1,680,351 of 4,604,808 checks. Its machines were given back during the last offline judging, so it has no summary.

## The first limit: a queue that made the leader read its disk

The leader spent 39% of its CPU in `Store.Honours`. The first guess was hedged submissions, and that was wrong: looking those up took 8%.

Each request to save names the last commit that its coordinator has seen, and the leader compared that with the entry itself. Entries stay in memory up to 32 MiB, which is under half a second at this rate.
Once requests had queued for longer, each one read a whole entry from disk before it was served, and so lengthened the queue.

| Option | |
|---|---|
| Keep more entries in memory | Not built. Each second would cost 70 MB |
| **Compare with the digests of recent commands, which replicas already keep to detect forks** | Chosen. 16,384 of them take 512 KiB. Any other mark is still compared with the log |

That function is no longer among the leader's large costs. The two columns also differ in machines and in other changes, so its own share of the gain is not known.

## What limits it now

That was not known then. [Trials of 0.8.0](slow-commits.md) later traced two causes. The leader's process used 2.7 cores with no part over a quarter, its machine was about half idle, and a sync took 2 ms. So most of a commit's 77 ms passes between the replicas.
The likeliest cause is the leader's traffic through its machine's tunnel: four copies of 700-byte records are 1.5 Gbit/s at 66,000 a second. Records of 426 bytes, or followers that pass entries on, are the things to try.
Admission also cuts too deep, since seconds of 89,000 verdicts are followed by seconds of 50,000. Coordinators need 900 µs a check, where 40 cores allow under 400.

The lab was at its own limit too. In the second run its generator was 710 ms late at p99.
