# Streams: catching up outside the turn that commits

## The problem

A zone's return was a second outage ([the trials](ledger-at-100000.md)). Raft composed every append, so the leader read old entries from disk in its one lock, only to strip them for a feeder.
The feeder read them again in its own. Catching up was also capped at 21 MB a second above the load, so a loss of 12 s would have taken 43 s to mend.

## Options

| Option | |
|---|---|
| Give Raft stubs from a table of sizes and fingerprints | The trials' patch. The feeder still reads in its lock, and the table is empty after a restart |
| The leader reads outside its lock, and then lets Raft compose | It reads 150 MB a second that it never sends. Not built |
| The follower pulls applied entries from any peer | Nothing ties those to this leader's log after a force or a rollback. Not built |
| **Raft only probes and counts. Each sender has a cursor, and a feeder has a standing order** | Built (c0e4e3d8). One mechanism serves the leader, feeders, catching up and [the chain](chain.md) |

[An earlier entry](replication.md#feeding) rejected a feeder that composes appends, since Raft's proof would not cover it. The argument is short, though. A feeder passes on only up to an entry whose term, index and sum
it has compared with this leader's, in this session. So each append is a slice of the leader's log, which the leader could have sent itself. Applied entries are final, so a goroutine may read and send them at any time.

Raft is kept to one append in flight, which is dropped unless it is a probe, and gets a blank in place of any applied entry. The fixed cap, and the follower's own limit of 160 MB a second, are gone.
The price is that 0.7.0 takes no standing order. Until an upgrade is finished, a new leader sends to every follower itself.

## Results

`regionlab herd --scale 0.25` on six crowded cores, one run, with streams alone: none missed, and a loss of 12 s was mended in 2.5 s, at over 200 MB a second to each replica.
[On eight machines](ledger-on-machines.md) nothing was missed after the return once admission had been replaced, and catching up took 22 s.

## What went wrong

| Mistake | Found by | Fix |
|---|---|---|
| A feeder's empty probes counted as hearing the leader, and an order outlasts its leader by 1.5 s. So its follower would not vote, and a failover took 0.4 to 1.3 s | The test of a lost zone, after it had landed. I had seen the risk while designing, and talked myself out of it | Only the leader's own messages count. That test pauses 244 to 270 ms |
| **To an append from before its commit index, Raft answers with that index unseen.** Probes used to carry entries, which showed a conflict. After a force that had lost entries, an empty one made the leader count a follower for entries that it did not have | Seed 116 of the operations on one founder. The usual 20 seeds passed | A follower acknowledges only what it has compared (a89d8c3a) |
| Catching up yielded to late saves even when those waited for that very follower. 32 MB behind stopped the ledger for 12 minutes | A tester, which was a model | It yields only while something commits |
| A window of 16 MiB covers 107 ms at 200,000 a second, about a fed follower's loop. On eight machines catching up stayed at 110 to 130 MB a second | Their table. The cause is inferred | 0.4 s of the load, up to 64 MiB |
| Two followers that were behind began rounds of recovery in turn, and each round ended the leader's term. A probe's few entries used to hide that | Seed 30 of the lost zones | No round begins within 0.5 s of following a leader |

One schedule of the random forces ended with no service: two replicas had applied an entry of one force, and a third had written one of the next before it restarted. Nothing was lost.
That was seed 24 on five replicas, at a commit that never reached the main branch. It seems to owe nothing to streams, and 210 other seeds passed both before and after them. It was not traced further.
