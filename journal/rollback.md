# Noticing a rollback

## The problem

Recovery protects a minority of old disks. With all three rolled back, a test got a second verdict for a challenge, with
the sequence number of the first. Only coordinators have seen the lost commits.

## Options

Only the last was built.

| Option | Fault or cost |
|---|---|
| Compare the leader's applied index with the highest seen | Passes once the ledger has grown past it: at an entry every 3 ms, a lost minute is hidden in a minute |
| Compare index and term, as Raft does | A rolled-back ledger holds the same elections again, so terms repeat too (`TestClientShunsARolledBackLedgerThatHasGrownSince`) |
| A running hash of the log | Exact, but it changes the index's format, and every replica would read its whole log again |
| Marks in beacons, checked once a connection | Misses the last 100 ms, or 1,800 verdicts at the peak, and a follower can become the leader on an old connection |
| **Index, term and the command's time, on every request and reply** | 32 bytes each way and one look at an entry in memory, for each batch. No stored format changes |

Two histories are confused only if they have a command at the same index, in the same term and in the same millisecond.

## Deliberate losses

A restore already records a fence, below which no challenge gets a verdict and no number is given. A fence later than
the mark is thus exactly what makes the loss harmless. Accepting any new cluster id would be simpler, but would also
accept the old ledger if it came back after the restore.

A force leaves nothing in the log. Making it set a fence would expire every open challenge and make the numbers jump in
the common case, where nothing is lost. So the forced replica remembers the time until it stops, and a client that meets
a loss asks for it. If that replica restarts first, the client goes on refusing, which is the safe side.

## What went wrong

The first test of an old ledger returning after a restore passed for the wrong reason: that ledger was on its first roll,
so the guard against a second founding refused it. The test now changes the roll first, and requires the rollback's message.

## Not built

A refusing coordinator could stop the ledger for everyone, which would cover coordinators that start later. But then one
coordinator that had missed a force could halt the service. Marks are not saved either, since coordinators hold nothing
about checks.
