# The operator's withdrawal of a region flagged tenants' honest servers

**Found by** an independent reviewer (a model) of the fixes to watched servers.

**How it showed.** The operator withdrew a shared region. Running servers in it were `silent`, and their statements had incidents. 0.4.0 recorded an outage.

**Cause.** The fix for [a tenant's own withdrawal](region-withdrawn.md) did not ask whose region it was.

**Fix.** A missing region is an outage, unless the tenant has withdrawn its own of that name.

**Cost.** None.

**Test.** `TestWithdrawingASharedRegionIsTheServicesOutage`. `TestATenantsOwnBorderMakesNoOutage` withdrew the shared region, and now withdraws the tenant's own.
