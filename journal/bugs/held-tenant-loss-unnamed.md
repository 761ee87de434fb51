# Nothing named a region that a tenant held to a country had lost

**Found by** the tester of the operator's tools, a model, on real processes at 217042ec.

**How it showed.** One of the country's four verifiers died, and the tenant's checks ended in `verifiers_down`. `status` named no region, and `regioncheck_region_surrounded` stayed 1.

**Cause.** Only the guard of drains looked at each group of countries.

**Fix.** `status` and the metrics do too. They count only a region that the countries' listed verifiers would cover, or every shared region abroad would be an alarm for ever.

**Cost.** A region's gauge is 0 even if only such tenants have lost it. `status` says which countries. A region that is lost by a forced retirement is not named.

**Test.** `TestATenantIsHeldToVerifiersInItsCountries` in `internal/node`.
