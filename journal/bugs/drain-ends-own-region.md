# Shared regions hid a tenant's own from the guard of drains

**Found by** a tester of the core (a model), on a cluster.

**How it showed.** With 32 shared regions within 3,000 km, a drain ended a tenant's own region, which was the nearest of all.

**Cause.** The guard weighed 32 regions, and took all shared ones first.

**Fix.** It weighs 32 of each kind.

**Cost.** A question can take twice as long. Beyond the nearest 32 of a kind, a region is still checked only for being surrounded and anchored.

**Test.** `TestSharedRegionsDoNotHideATenantsOwnFromADrain`.
