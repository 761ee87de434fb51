# Cheaper packing, which gives way to saves

## The problem

Packing took 26 µs a verdict on every replica, which is 2.6 cores at 100,000 a second. It added 15 ms to a game's p99. It read each verdict with its own system call, decoded
each record whole to learn its region and outcome, and split it into 21 columns a field at a time.

## What changed

The compact record has little left to predict. It is now cut into pieces: signatures are copied, what repeats is listed once for each block, and only the rest is compressed.
Joining the pieces needs no knowledge of the layout. An entry's verdicts are read from the log at once. Older records still go into their columns.

| In turn, on one core of a crowded machine | dc26c7f | Now |
|---|---|---|
| `BenchmarkPack`, µs a verdict, with its syncs and the reading back | 26.8, 26.0, 30.7 | 11.4, 11.3, 11.8 |
| Bytes a verdict in that benchmark | 477 | 489 |
| Bytes a verdict with a game's records | 495 | 475 |

With only the index changed, the benchmark took 20.3 µs against 22.1, once. In a cluster, packing added 8 to 11 µs to a follower's CPU for a verdict.

That **misses the floor** of 5 µs by about twice. The profile is flat: SHA-256 and the kernel's copies take about 2 µs each, and nothing else takes one.
Reading the pack back against the chain is over a third of it, and stays because the log is then deleted.

## Priority

| | Three replicas on two cores beside two busy loops: saves' p99 in ms | Five replicas on six shared cores at 18,000 a second: p50 and p99 in ms |
|---|---|---|
| No packing | | 8.5, 9.7, 9.3 and 35, 56, 40 |
| Normal priority | 348, 61, 56, 44, 206, 101 | 13.5, 29.4, 13.5 and 45, 151, 56 |
| The kernel's idle class ("Pack on threads of the kernel's idle class", e0cef04) | 465, 1,029, 983, 2,336, **with elections in each run** | 10.7, 42.7, 14.1 and 44, 370, 70 |
| **Yielding the core every 64 verdicts** | 76, 52 | 11.0, 8.3, 8.8 and 65, 48, 46 |

The idle class was measured with a switch in place of that commit's rule, which leaves the class once packing is behind. The load average was 60 to 137.

I expected the idle class to win, and with a load average of 40 it did: p50 was 5.4 and 4.9 ms, as with no packing, against 7.7 and 7.6 at normal priority. A nice value of 10 gained little.
But with every core busy, saves stopped for up to 0.9 s and almost nothing was packed. The likely cause is that Go stops every running goroutine for a collection,
and so waits for a thread that the kernel will not run. An unprivileged thread cannot leave the class, so nothing could rescue it.

A thread that yields waits inside a system call, where the runtime does not wait for it. Once packing is about three packs behind it has a core or more, and no longer yields. That is its guaranteed share.

This machine was too noisy to show whether packing adds under 8 ms to a game's p99.

## Five replicas at 100,000 a second

`regionlab ledger --replicas 5 --records NODES --window 128 --pack-at-peak`, with all five and the load on one machine and one disk. Each replica writes about 150 MB a second.

| Load average | Saves a second | Saves' p99 | |
|---|---|---|---|
| 33, before packing yielded | 99,700 | 89 ms | Packing kept level. A follower took 20 to 23 µs a save, and the leader 32 |
| 38 to 64, five runs | 86,500 to 99,700 | 0.26 to 2.7 s | Packing kept level |
| 75, and three runs at over 360 | | | The run ended before its last step was over. In those three, saves timed out |

Four more runs, at 65 to 120, reached only 34,000 to 49,000. Their load signed its records on three goroutines, and the same code reached 99,700 once it used more.
So the replicas can carry the rate, but this does not show a p99 of 150 ms.

## Bytes for sizing

The sizing guide's 475 bytes are from the records of `regionlab run kickoff --scale 0.03 --seconds 40 --slow 5 --keep-data`, saved again by
`regionlab ledger --records NODES --window 16 --pack-at-peak fill:300000 settle`. It packed 282,093 verdicts into 48 packs.
