# A drain that was called safe ended a region for a tenant held to a country

**Found by** a tester of the core (a model), on a cluster.

**How it showed.** `status v1` said "Safe to stop", and the drain went ahead. The region was still surrounded and had a verifier inside, but every proof would have rested on one verifier, so every ask got `no_coverage`.

**Cause.** Only the weighing of shares sees that, and it was done for the whole fleet, and not for each group of countries.

**Fix.** Each group's regions are weighed too, and a drop to nothing ends a region's service for every guard.

**Test.** `TestNoDrainLeavesAHeldTenantsRegionConfirmingNobody`.
