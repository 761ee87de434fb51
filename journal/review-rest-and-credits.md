# A review of resting verifiers, credits and the streaming checker

The reviewer was a model that wrote none of this code. It read [resting](fleet-cost.md), [credits](credits.md), the changes on a check's path, [the lab's checker](lab-streaming.md) and [the founding fix](bugs/first-number-jumps.md).

## Resting verifiers

Five earlier reproductions with frozen and cut-off nodes still held. Their fleets are too small to rest, as are the drills', so every finding below came from reading.
The useful question was which code had assumed that a beat is under a second old.

| Bug | Cause | Fix |
|---|---|---|
| **A host could be measured twice in one slot** | A slot's pass ends 31 s after the verifier's last beat, and the verifier then forgot the exchange. The challenge lasts 29 s. A beat over 2 s old left up to 0.4 s in which a later pass bought a second try at the data proof. | The verifier remembers a slot's exchange for one rest longer, and stays awake as long. |
| **A frozen verifier counted against a server** | A healthy verifier's missing report is taken as withheld, and as a slot's slowest answer. A resting one stayed healthy for 2.8 s after it froze. | A server's roll call includes each resting pick whose report is missing. |
| A well verifier was given up | If it was busy while it rested, its answer to a call promised a beat in 0.1 s. It slept on for up to 2.4 s. | Such an answer ends the rest. |
| Routes were never tested less often | Each test ended by taking a lease, which marked its verifier as used for a minute. | It takes none. |

The first three have tests that failed before their fixes. The fourth has tests of its two halves, and none of a running monitor. Its gain was not measured.
It also puts into use the sweep and the slower schedule, which no large fleet has met with a failing route. `copies-and-liars`, with 400 verifiers, then kept the promises in its one run.

**Not chosen.** Saved signatures cover a slot's deadline, so that cannot move. Calling the missing picks of every server would close the older window of 0.7 s too, but could add a second to checks in every fleet, and no drill could be run on it.

**What held.** A report counts only after a roll call, which resting does not touch. A slow clock takes about 10 s to show at rest, but the first prover wakes the verifier, so no more reports are exposed than before.
A resumed TLS session is checked for revocation, and the existing test of revocation dials again with a ticket. A starting coordinator waits for the sentinels, whose marks are as new as before.

**Left.** These were read, and not reproduced.

- An outage of resting verifiers is dated up to 2.1 s later than before.
- If a rollback includes the sentinels and every verifier in use, the remaining marks can be 5 s old.
- A verifier takes several cuts in quick succession, each longer than the last, for a slow coordinator. It then waits up to 5 s before it dials after the third, and 23 s after the fifth.
- For 1.5 s after a renewal a verifier has two sets of streams, and a first prover wakes only one. It may then be given up for about 2 s.

## Credits

No bug was found. A grant lapses after a second, and the coordinator's own bank then decides, as it does at version 1. A new leader starts from the first claim.
A dead coordinator's claim counts for one more second, which can overstate the capacity. Tenants share alike at each coordinator, so one that uses more coordinators gets more, as before.

No limit of a simulated test changed. Four tests had been dropped with no successor:

| Test | Now |
|---|---|
| `TestACoordinatorThatWasCutOffTakesItsLoadBackAtOnce` | Restored, with its limit |
| `TestTheBudgetAfterAStallStartsFromWhatWasSaved` | Restored, with its limit |
| `TestARushIsRefusedAtItsFirstLongWait` | Restored **weaker**, with a wait of 800 ms for 560. The product's threshold was raised to 750 ms, so that a change of leader refuses no herd. |
| `TestLoadThatMovesHereFitsInTheSpareCapacity` | Its mechanism is gone. `TestLoadThatMovesToOtherCoordinatorsIsNoRush` has the behaviour. |

Two successors are weaker. A burst's budget may stay for a second, where it had to go at once. After a stall a coordinator's budget may be 249 a second, where it had to be within half of the least, and that test no longer waits for it to lift.
[With other seeds](bugs/admission-other-seeds.md), `TestARushCostsOnlyRefusals` fails 7 times in 100, where it failed 3.
All three limits were [restored later](credits.md#three-limits-restored).

## The rest

- **A check's path.** No bug was found. The picker's memory checks every member again at each use, and only steers the picking.
- **The checker** has every rule that it had, and its frontiers answer exactly. It is weaker only with `chores`, eight tenants or more, or over four million challenges.
- **The founding fix** is sound while a restart draws a new run. It also takes a machine that is put back with its memory for one that never stopped, as the rest of recovery does.
