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

**Test.** `lab/known/admission-other-seeds.sh` is expected to fail.
