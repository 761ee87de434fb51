# Comparing what replicas have applied

Raft compares terms and indexes, so [a wrong repair](bugs/wrong-repair.md) forked a replica and nothing noticed. We wanted a fork from any cause to be loud.

## What to compare

| Option | Finds | Why not |
|---|---|---|
| The count of verdicts | A save too many or too few | Two saves of one size that changed places pass, which is one of the two forms that was shown. |
| A running hash of the entries | Any other entry | Snapshots of earlier releases have none, so it needs a starting entry that all replicas agree on. It cannot see a fork that 0.4.0 left, or a fault in applying. |
| A hash of every row of the catalog | Any other value | Each change would read the old value, and verdicts wait meanwhile. |
| **The exclusive or of each tenant's chain head and each transaction's outcome** | Any other verdict, order, change or outcome | Chosen. It is a function of the state, so an old snapshot gives it too, and no format of the snapshot changes. |

It costs two exclusive ors for a verdict, one more row of the index for an entry, and about 30 bytes in an announcement. The index is made again at the upgrade.

## Who stops

Shutting out the replica in the minority would keep the service up. But it may have led, and returned verdicts under other numbers, and nobody would have to look.
So every replica that sees a difference refuses coordinators until an operator stops one side.

## Limits

Digests travel with announcements, every 50 ms, and are compared for the last 4,096 entries. A leader whose own state goes wrong can thus answer for about 50 ms and a round trip
before it is stopped. Holding each reply until a follower had applied the entry and agreed would close that, at a second round trip for every save.
