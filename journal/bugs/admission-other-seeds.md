# Admission's simulation fails with other seeds

**Found by** a reader (a model) of admission's tests. **Partly fixed, and open.** No limit was loosened, and [some were restored](../loosened-admission-tests.md).

All of the tests were played on the seeds 1 to 100, and all pass on 87 of them.

| Test | Failed in 0.5.0 | Fails now, of 100 | How |
|---|---|---|---|
| `TestAWanderingCapacityIsFollowedWithoutSwinging` | 3 of 12 | 7 | The worst second has down to 88.7% of the best, for 90% |
| `TestARushCostsOnlyRefusals` | Not counted | 3 | A p99 of up to 540 ms, or an election |
| `TestALoadReturnsAsSoonAsItsConnectionsCarryIt` | 7 of 100 | 2 | 98.2 and 98.8% are served, for 99% |
| `TestDelayIsNotLoad` | 1 of 12 | 1 | 99.0% are served, for 99.9%, while TCP opens its window |
| `TestTheBacklogOfAPauseDoesNotStand` | 1 of 100 | 0 | |
| `TestJitterDoesNotKeepTheBudgetOfAPause` | 1 of 12 | 0 | |

**Fixes.** The first answer on a new connection made a pause of 700 ms pass for a stall, and an opening window on a long route for a rush. Both allow for a few round trips.
A wait that creeps is limited, a drain that other coordinators absorb is deepened, and a nearly full verifier's budget follows a rise slowly. The remaining failures were not traced.

**Tried.** With a weight of 0.02 for such a rise, in place of 0.05, the first test fails on 3 seeds. It was not kept, since it was tried on nothing else.

**Cost.** On a long route a stall is refused up to 250 ms later, and a rush after three round trips, where it was 100 ms.

**With [credits](../credits.md),** 14 of the same hundred seeds fail, with no limit changed. That count leaves out the seven slowest tests and five of the six cases of `TestDelayIsNotLoad`, which were played on one to five seeds.

| Test | Fails, of 100 | How |
|---|---|---|
| `TestARushCostsOnlyRefusals` | 7 | An election in four, and in three a p99 of up to 243 ms, for 230 |
| `TestTooManyServersToServeAtOnceAreSpreadOut` | 4 | Down to 94.5% are served, for 95% |
| `TestAWanderingCapacityIsFollowedWithoutSwinging` | 3 | Down to 87.7%, for 90% |
| `TestAFloodFromIdleIsHeldWithinASecond` | 1 | 5.06% are turned away, for 5% |
| `TestTwoFloodsShareAlike` | 1 | They differ by 12%, for 10% |

**Five causes** were then found, by tracing the bank on failing seeds and by reading. No test or model changed. The first two fixes were measured only together.

| Cause | Fix | Failing seeds |
|---|---|---|
| After a stall, repeats are answered fast, and opened the client's window in a leap that cost an election | Only first saves grow it | A rush: 4 to 0 |
| A probe of a far ledger waited for six rises of the wait, as if a window were opening | Three are enough while the budget binds | A rush: 3 to 0 |
| A full verifier's first budget came with a full bucket at each coordinator | The tenant that filled it starts empty | Too many servers: 4 to 1. The flood went from 1 to 4 |
| A verifier's budget had 300 ms to make it less busy, needed a second, and so rose back to the brink | It has 1.5 s | The flood: 4 to 0. Too many servers: 1 to 0 |
| A barely modest tenant had half of the capacity on top of a drain's budget. The queue stood, and was taken for the floor | It has a quarter | Two floods: 1 to 0 |

The verifier's changes cost up to 1.5% of what `TestOverload` holds.

**Left: 2 of 100,** both in `TestAWanderingCapacityIsFollowedWithoutSwinging`, down to 88.2% for 90%. Only these five tests were played on the hundred seeds again.
The fourth fix made that test fail on its usual seed. A weight was then tuned, on the same seeds that are counted here, so the fall from 3 to 2 is no real gain.

| Weights of a beat: for a fall, and for a rise | Fails, of 100 | The usual seed |
|---|---|---|
| 0.2, 0.01, as before | 2 | Fails |
| The same, but 0.05 for a fall that turns nobody away | 7 | Passes |
| 0.2, 0.005 | 4 | Passes |
| 0.3, 0.01 (kept) | 2 | Passes |

**On new seeds.** Another developer (a model) played the whole package on the seeds 1001 to 1024, to which nothing was tuned. All pass on 23. `TestAHerdThatFitsIsNotRefused` fails on 1020, which was not traced.

**Test.** `lab/known/admission-other-seeds.sh` is expected to fail. `TestSeedsThatShowedFlaws` plays one seed for each fixed cause.

## In 0.8.0

The count of 23 in 24 is out of date: the tests of [stalling hosts](../jitter.md) came later, and sit near their limits. A developer (a model) played the tests of queues, without those of slow provers and the longest one, on two seeds to which nothing was tuned.

| Tests that fail | Seed 1001 | Seed 1002 |
|---|---|---|
| Before [the longer aim](../hopeful-aim.md) | 7 | 7 |
| With it | 8 | 7 |

Most fail alike in both, and narrowly: up to 2.5% refused where none may be, a p99 of 320 to 550 ms for 300, or a wait of 2.2 s for 2. With the longer aim `TestALoadReturnsAsSoonAsItsConnectionsCarryIt` fails on both, at 98.4 and 98.6% for 99, and a budget after a stall serves 92.6% for 97 on one.
**So a pass on the usual seed shows little.** `TestDraws` compares designs on as many new seeds as are wanted.

## With the slack

[That design](../slack.md) was not tuned on these seeds. They are all that there was time for. The last two played only the tests of queues.

| Tests that fail | Seed 2001 | 2002 | 2003 |
|---|---|---|---|
| Before | 5 | 3 | 5 |
| With it | 5, on an earlier form | 0 | 1 |

**Still open.** On 2003 `TestARushCostsOnlyRefusals` fails in both. On 2001 four tests failed in both, and `TestALoadJustOverTheCapacityDoesNotQueueAgainAndAgain` only with the slack.
