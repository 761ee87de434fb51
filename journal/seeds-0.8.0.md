# Ten thousand new seeds, before 0.8.0

Replication was rewritten after [the last long run](suspended-voters.md), and had since met only 480 new seeds. So all 17 random simulations of `consensus` played the seeds from 40000 to 49999, on 70d00142 with the fix for a starved feeder.
Those that play half as many by default played 5,000, and `TestRandomOperations` is one of them. It took about 75 minutes of whatever 32 busy cores left idle.

    go test -c -o s.test ./internal/ledger/consensus
    seq 40000 40 49960 | xargs -P30 -I{} sh -c 'GOMAXPROCS=1 ./s.test -test.run TestRandom -first-seed {} -seeds 40 > {}.out'

**Eight seeds failed. None shows a loss inside the fault model.**

| Seeds | What | Cause |
|---|---|---|
| 40083, 42754, 42799, 45711 | No leader after several forces | [Known](bugs/forces-in-a-row-stop-the-ledger.md), by their messages. Nothing is lost |
| 46061 | A start waits for a replica that a force gave up | [Known](bugs/given-up-replica-holds-up-a-start.md), by the replicas' last states. Nothing is lost |
| 48575 | "Lost entry" | Two old disks of three. See below |
| 49253 | "Second verdict" | An old disk and a damaged one, of three. See below |
| 46886 | The simulation panics, which ended its batch | Its backup copied a log before the replica's start had finished a write. The batch's other seeds were played again |

## The two that lost an entry

The simulation takes one disk at a time, and the next only once that replica has caught up. In both seeds its count missed one. Each was traced step by step.

**48575.** a and b commit entries up to 38 while c, which has 31, is down. a goes back to a disk with 34, and waits. It is forced, which ends its recovery, so the simulation took it for caught up. The force never commits.
Then b goes back to a disk with 36. No disk has 37 or 38 any more, and the three start without them.

**49253.** a and b commit entry 10, and c has 2. a goes back to a disk with 1, and the ledger is restored elsewhere. The replaced replicas are started again, against the runbook, and b's entries 9 and 10 are damaged.
a and c both say that they lack those, and a cannot know that its disk is old. So b takes them for uncommitted, and gives them up. This is [an earlier case](bugs/two-damaged-disks-of-a-replaced-ledger.md), whose last step had not been traced.

The simulation now counts both: a forced replica has not caught up while its force has committed nothing, and a replica of a replaced ledger that gives up its damage has lost a disk. That makes it play or check fewer cases, though only ones in which a majority has lost its data. In a replaced ledger those losses need not be at the same time, since that count never falls.

## What this does not cover

Five later changes to `consensus` each met several hundred new seeds from their authors, and not these.
