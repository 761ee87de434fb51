# Asks that failed were never limited, and a modest tenant was refused in their place

**Found by** the tester of limits, a model, on real processes at 217042ec.

**How it showed.** One tenant sent 30,000 asks a second whose device was in none of their regions. It never got `overloaded`. Another tenant lost up to 95% of its 100 asks a second.

**Cause.** Only an ask that reached admission took room. One that failed earlier still lengthened the queue, so the budget was cut, and only for the tenants that took room.
The same held for an unknown region, a malformed ask, a subject over its rate and a preparation that failed.

**Fix.** Admission comes before any work on regions, and a preparation takes its room before it is read. An ask that ends before admission is charged an eighth of one.

**Cost.** An ask with an unknown region, or outside its regions, now counts against its subject's rate. While the cores are full, a subject in a loop uses a little of its own tenant's share.

**Test.** `TestCallsThatFailAreChargedToTheirTenant` in `internal/coordinator`.
