# A small tenant's batch was refused under a budget

**Found by** an independent tester (a model) of overload.

**How it showed.** Beside a greedy tenant, one that sent 64 asks every 2 s, a tenth of its share, had about 250 of 640 refused.

**Cause.** A tenant's bucket held 30 ms of its share, which is less than a batch.

**Fix.** For the cores and the ledger, a tenant under its share has room for a whole batch. It is not forgotten until its bucket is full again, so pauses earn it nothing.

**Tried and undone.** With the same for verifiers, `TestTooManyServersToServeAtOnceAreSpreadOut` failed on 3 of 8 seeds (94.7 to 94.9% served, for 95%).

**Second fix.** A tenant whose passes have priority, and that owes nothing, may overdraw a full verifier by one batch. In a test 490 of 640 asks had been refused, and now none. The test above passes on 100 seeds.
On a real cluster with a full ledger the small tenant got 640 of 640. A full verifier was not tried there.

**Cost.** A rush gets up to 64 more asks in at its start, for each tenant and coordinator.

**Tests.** `TestATenantUnderItsShareGetsWholeBatches` and `TestASmallTenantsBatchFitsOnAFullVerifier`.
