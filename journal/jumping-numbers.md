# Numbers jump when most replicas start together

## The problem

After a rollback that no node outlives, the lost verdicts' numbers were signed again for other challenges. The outside check's `newcomer` drill played that, and excused it.
The loss [cannot be noticed](durable-witnesses.md#what-cannot-be-had), but the ledger already knows when it may have happened: most replicas started at once, and it ends the epoch.

## Options

| Option | Result |
|---|---|
| Begin a new history, as a force does | A new history gives up every mark, so a rollback that a witness could show would be served. Not built |
| Jump by a fixed stride | Two starts on one copy of the disks would jump to the same number. Not built |
| Jump to the time of the new epoch | Replicas that boot with a wrong date would leave numbers from the future, above any later restore's. Not built |
| **Jump at the next verdict, to its time in microseconds** | Built. Coordinators propose nothing while that time is ahead of the verifiers' |

If the time is behind the highest known number, the jump is 1 to 2 billion past that, by chance. The first verdict after a force or a restore goes by the same rule,
since its history's number can now be below the log's. The epoch's entry has the flag, so this begins with cluster version 2.

## Cost

- Every restart of a sole replica, and every power cut, makes `seq` jump, to about 1.8e15. Released verifiers of exports accept that, as after a restore.
- `verify` can no longer say that a jump means a restore. Giving the two kinds different last digits was rejected: a restore that a restart followed would pass for harmless.
- Each jump adds about 10 bytes to each tenant's tree in the snapshot.

## Checks

`TestRandomUnnoticedRollbacksAreDoubted` puts back every holder of a returned entry, and requires that the next leader doubts its log. It passed 3,000 seeds.
The outside check now excuses no number that is used twice. It and the lab allow a jump only after a recovery, or after most replicas were dead together.
The lab's auditor planned its pages from the head's number, and would have planned a trillion.
