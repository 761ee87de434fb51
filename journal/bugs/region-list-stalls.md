# Four requests of one tenant stopped every tenant's checks

**Found by** the tester of limits, a model, on real processes at 217042ec.

**How it showed.** A tenant uploaded a zigzag border of 800,000 points, sent two batches of 64 asks to each coordinator, and left. Each ask's `regions` named that border 64 times.
Another tenant got no verdict in the next 38 s, while `/readyz` passed.

**Cause.** An ask's region was chosen in the queue that all tenants share, before admission and before the test for a large border. `Contains` looks at every edge north of the point.
A large border's plan was built in that queue too, and so were a slot's challenge and a follow-up. Asks were worked on after their caller had left.

**Fix.** An ask is admitted first. A list may then look at 20,000 edges in all, and each further test takes one of the tenant's turns. Plans, slots and follow-ups on large borders take turns too.
An ask or a preparation whose caller has left is dropped.

A limit on the listed borders' points was the first idea. It would have sent every list of real states to the turns, though a meridian crosses few of their edges. So the edges are counted, by the index alone.

**Cost.** A second search of the index for each listed region. While a large border's plan is built, that tenant's other asks there may get `overloaded`, where they used to wait.
`/readyz` still does not look at the queue: under a real overload that would take every coordinator out at once.

**Tests.** `TestACostlyListOfRegionsIsTestedInItsTenantsTurns` and `TestAnAskWhoseCallerHasLeftIsDropped` in `internal/coordinator`.
