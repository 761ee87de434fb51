# The bound on unsubmitted challenges refused load that fits

**Since 0.8.0** admission [counts the queue and rehearses the capacity](../counted-queue.md), and the expected failures named here are ordinary tests. The rest of this page is about 0.7.0.

**Found by** an independent reviewer (a model) of the fix for [slow-rush](slow-rush.md). **Partly fixed, and open.**

**How it showed.** In the simulation the ledger had no limit, and one tenant asked 18,000 times a second at two coordinators.

| Its provers | Refused | After the first fix |
|---|---|---|
| A fifth leave, and the route to the ledger grows by 300 ms | Up to 73%, for 6 s | None |
| Half leave, from a sudden start | Up to 42%, from the 6th second to the 30th | The same |
| They take 3 s, after a leap from 400 a second | Up to 19%, for 2 s | The same |
| They take 10 s, after that leap | Up to 98%, for 12 s | The same |

On a real cluster, with 2,500 asks a second of which half were submitted, a route of 300 ms had 3,285 refused, and after that fix none. Up to a quarter were still refused from the 21st second to the 30th.

**Cause.** A challenge that is never submitted counts as out for 30 s. So a steady tenant that loses a fifth was always over the bound, and any rise of the ledger's wait cut it to the rate of its losses.

**Fix.** As many challenges as have lately expired unsubmitted in one life are not counted.

**Second fix.** Once a second's submissions have stopped, the rest of its challenges count as abandoned, up to two for each that was submitted. When half of the provers leave, the simulation had admitted 83% in the first 15 s, and now admits all.
One burst of lapsed challenges had also lifted the bound: 100,000 were issued where under 35,000 are now. Neither was run on a real cluster.

**What is left.** Until slow provers submit, a ledger that has room looks the same as one that has none. A higher bound only trades this bug for the other. In the simulation:

| Bound | Admitted of a load that fits | p99 of the wait in a rush that does not |
|---|---|---|
| 25,000 (kept) | 59% | 4.8 s |
| 50,000 | 77% | 13.3 s |
| 100,000 | All | 16.2 s, which lets challenges expire |

**Tests.** `TestChallengesThatLapseDoNotMakeALongerRouteRefuseAsks`, `TestASuddenLoadIsNotRefusedForChallengesThatWillNotComeBackHere` and `TestOneBurstOfLapsedChallengesRaisesTheBoundOnlyByItsSize`.
For what is left, `lab/known/unsubmitted-refusals.sh` is expected to fail.
