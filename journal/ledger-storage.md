# The log is the store

## The problem

The usual design writes a verdict to the Raft log, again to a database, and then trims the log and sends snapshots to
replicas that have fallen behind it. The ledger never changes or deletes a verdict, so the second copy holds nothing
that the first did not. At 64,000 verdicts of 1 kB a second, three replicas write 200 MB a second for each copy, and
`dd` with a sync gave 284 MB a second on the test disk.

All figures here are from one virtual machine with 32 AMD EPYC cores and one ext4 disk, three replica processes, mutual
TLS and syncing on, and 1,000-byte bodies. Other work kept its load average between 10 and 130 throughout.

## Options

`go run ./lab/ledgerbench -dir DIR rate:0:15s`, three runs each, alternately:

| | Verdicts a second | p99 | Bytes written a verdict | Follower's CPU a verdict |
|---|---|---|---|---|
| A second copy in Pebble, with value separation (commit 7bacccc) | 98,500; 106,300; 103,800 | 65 to 76 ms | 2,630 to 2,950 | 28 to 30 µs |
| **The log alone, with an index into it** | 120,400; 122,200; 125,000 | 36 to 43 ms | 1,420 to 1,440 | 19 to 20 µs |

The first is only the write path of that design: trimming and snapshots were not built. It would have met the goal too.
The second was chosen mostly for what it removes. Catching up is ordinary Raft replication, which is resumable as it
stands. A backup is a copy of the log. A damaged index is made again, and a damaged entry is fetched from a peer.

The price:

- Whatever enters the log stays: a losing proposal, an old catalog value. The leader answers resubmissions from its index,
  so only true races add to it.
- A command's meaning can never change, because a new replica applies all of history.
- Deleting old verdicts would need snapshots after all.

## etcd beside it

etcd 3.4.16, three members on the same machine, without TLS, one transaction for each verdict that puts a key if it is
absent. One run each, within a minute of one another. This is an old etcd on a busy machine; an earlier trial of
version 3.7 on another machine took 32,000 a second.

| | Most a second | At 18,000 a second | CPU a verdict at full speed: leader, follower | Bytes written a verdict |
|---|---|---|---|---|
| etcd | 8,700 | Failed 64% of the requests | 850 µs, 370 µs | 2,830 |
| The ledger | 117,900 | p50 8.7 ms, p99 18.9 ms | 28 µs, 21 µs | 1,460 |

That comparison flattered the ledger. etcd 3.7.5, built from its module and run on the idle machine with 2,000 callers, took
26,265, 26,286 and 25,773 a second in 10 s runs. The ledger took 123,504 between the first two; its other two turns did not
start, by a mistake in my script. Earlier, on the busy machine, it took 127,358, 116,954 and 122,807.

On a faster guest, with etcd's own benchmark and plain puts, three alternating runs gave etcd 56,186, 57,164 and 51,677 a second, and the ledger
228,253, 219,009 and 213,732.

## Growth

`ledgerbench -dir DIR fill:1000000 rate:0:10s fill:10000000 rate:0:10s start export`, one run:

| | |
|---|---|
| The whole fill | 11.2 million in 121 s, 92,000 a second |
| Rate with 1 million stored, and with 10 million | 101,200 and 116,700 a second. The machine was less busy for the second |
| Return after a kill, with 11 million stored | 1.1 s |
| Peak memory of a replica | 515 MB |
| Stored for each verdict | 1,189 bytes, of which 1,000 are the body |
| Export, beside 18,000 saves a second | 160,000 a second, with the saves' p99 at 21 ms |
| One subject's 11 verdicts among 11 million | 12.5 ms |

`fill:5000000 rebuild`: an emptied replica had caught up with 5.6 million in 35 s, beside 18,000 saves a second whose p99
was 30 ms. That is the pacing limit of 160 MiB a second.

`failover`, three times, before voters took turns: saves paused for 47, 75 and 423 ms when the leader was killed, and for
418, 449 and 450 ms when it was frozen.

## CPU

- **Asking Pebble whether a challenge is new** was 16% of the leader's time, most of it cache misses in the memtable's skip
  list. Ids begin with their time, so a set of the last 35 s of them can say "new" by itself.
- **Raft announces each commit** in a message of its own, which is answered. The next entry says the same, so these are dropped.
  With both changes, at 18,000 a second the leader went from 64 to 52 µs a verdict, and a follower from 41 to 34.
- **The client** seemed to cost 39 to 56 µs a save, much of it thousands of callers selecting on the same channels, in the
  client and in the benchmark. Without those it is about 20.
- **An entry costs about 1 ms of CPU on each replica** at low rates here, so batching sets the cost. At 9,000 a second:

| Least time between entries; client's wait; entries in flight | p50 | p99 | Leader's CPU a verdict |
|---|---|---|---|
| **3 ms; 5 ms; 1** | 8.1 to 9.0 ms | 14 to 17 ms | 96 to 112 µs |
| 2 ms; 2 ms; 1 | 6.7 to 8.0 ms | 11 to 20 ms | 105 to 130 µs |
| 1 ms; 1 ms; 2 | 5.1 to 6.3 ms | 9 to 15 ms | 128 to 155 µs |

A check has 100 ms, and cores were scarcer than that.

## Restore

A restore must not reuse a sequence number, and does not know the last one given. Adding a fixed gap fails when the same
backup is restored twice. Starting again from the time in microseconds does not, and stays below 2^53 for two centuries.
It does rest on the restored machine's clock, as does the refusal of older challenges; a clock that is behind the backup
itself is refused.
