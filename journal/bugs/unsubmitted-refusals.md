# The bound on unsubmitted challenges refused load that fits

**Found by** an independent reviewer (a model) of the fix for [slow-rush](slow-rush.md). **Partly fixed, and open.**

**How it showed.** In the simulation the ledger had no limit, and one tenant asked 18,000 times a second at two coordinators.

| Its provers | Refused | Now |
|---|---|---|
| A fifth leave, and the route to the ledger grows by 300 ms | Up to 73%, for 6 s | None |
| Half leave, from a sudden start | Up to 42%, from the 6th second to the 30th | The same |
| They take 3 s, after a leap from 400 a second | Up to 19%, for 2 s | The same |
| They take 10 s, after that leap | Up to 98%, for 12 s | The same |

On a real cluster, with 2,500 asks a second of which half were submitted, a route of 300 ms had 3,285 refused, and now none. Up to a quarter are still refused from the 21st second to the 30th.

**Cause.** A challenge that is never submitted counts as out for 30 s. So a steady tenant that loses a fifth was always over the bound, and any rise of the ledger's wait cut it to the rate of its losses.

**Fix.** As many challenges as have lately expired unsubmitted in one life are not counted.

**What is left.** Until the first ones expire, a coordinator cannot tell a prover that has left from a slow one, nor knows what a ledger can save that has never been asked to.
The same goes for a tenant that asks at one coordinator and submits at another. Refusing was kept, since the other choice lets challenges expire that were submitted in time.

**Tests.** `TestChallengesThatLapseDoNotMakeALongerRouteRefuseAsks`. For what is left, `lab/known/unsubmitted-refusals.sh` is expected to fail.
