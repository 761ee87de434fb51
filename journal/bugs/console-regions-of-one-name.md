# The console adds up two regions of one name

**Found by** an independent tester (a model) of the console.

**How it shows.** The operator's table has one row for a shared region and a tenant's own of the same name. One's good figures can hide the other's alert.

**Cause.** `history.of` adds up all tenants' counts by the region's bare name.

**Fix.** Each slot notes whether a region was the tenant's own, and the sum of all tenants calls that `TENANT/NAME`, as `status` does.

**Test.** `TestTheOverviewKeepsRegionsApartAndOwnsUpToARestart`.
