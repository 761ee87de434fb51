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
| Marks in announcements, checked once a connection | Misses the last 100 ms, or 1,800 verdicts at the peak, and a follower can become the leader on an old connection |
| **Index, term and the command's time, on every request and reply** | 32 bytes each way and one look at an entry in memory, for each batch. No stored format changes |

Two histories are confused only if they have a command at the same index, in the same term and in the same millisecond.

## Deliberate losses

A mark is honoured by any later [history](histories.md), since a restore and a force both expire every open challenge and
raise every number. Accepting any new cluster id would be simpler, but would also accept the old ledger if it came back.

## What went wrong

The first test of an old ledger returning after a restore passed for the wrong reason: that ledger was in its first membership,
so the guard against a second founding refused it. The test now changes the membership first, and requires the rollback's message.

## Coordinators that start later

A new coordinator had no mark, and accepted a ledger that was rolled back on every disk: 375 challenges got a second verdict. It also counted
a verifier that had been cut off, and a slow clock.

| Option | Why or why not |
|---|---|
| Save marks on the coordinator's disk | A new machine has none, and a site's snapshot rolls it back too |
| A refusing coordinator stops the ledger | It does nothing once that coordinator has restarted |
| Keep findings about verifiers in the catalog | Does not help with a rollback, and writes most when the network is worst |
| **Signed notes, held by verifiers and asked of peers** | Verifiers are elsewhere, so some outlive any one site's fault |

Notes are signed with the node's certificate and not with a shared key, since a rolled-back catalog may lack the newest shared key. A note goes
in a call only when it has changed, so an idle cluster sends none.

The coordinator needs the catalog to know whom to wait for. Reading it leaves a mark, which on a rolled-back ledger would refuse the newer disks
when they came back. So it reads the catalog once with a client that it throws away.
