# Admission's simulation fails with other seeds

**Found by** a reader (a model) of admission's tests. **Partly fixed, and open.** No limit was loosened, and [some were restored](../loosened-admission-tests.md).

| Test | Failed before, of 12 seeds | Fails now | Cause |
|---|---|---|---|
| `TestAPauseIsAbsorbed` | 8 | 0 of 100 | The first answer on a new connection made a pause of 700 ms pass for a stall, and an opening window on a long route for a rush. Both now allow for a few round trips |
| `TestARouteThatGrowsDuringARushCostsLittle` | 0 | 0 of 100, at a stricter limit | |
| `TestALoadReturnsAsSoonAsItsConnectionsCarryIt` | 2 | 7 of 100 | Not traced |
| `TestTheBacklogOfAPauseDoesNotStand` | 0 | 1 of 100, with 378 ms for 300 | Not traced |
| `TestAWanderingCapacityIsFollowedWithoutSwinging` | 3 | The same 3, by up to 3% | Not traced. The modelled capacity itself strays by about as much as the test allows |

The other tests were played on only a few seeds. Of those, `TestDelayIsNotLoad` and `TestJitterDoesNotKeepTheBudgetOfAPause` had each failed on 1 of 12.

**Cost.** On a long route a stall is refused up to 250 ms later, and a rush after three round trips, where it was 100 ms.

**Test.** `lab/known/admission-other-seeds.sh` is expected to fail.
