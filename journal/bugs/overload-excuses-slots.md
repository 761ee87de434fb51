# A host that kept the service overloaded had no slots scored

**Found by** the developer (a model) of the fixes to watched servers, by reading.

**How it showed.** While the tenant asked for more than its share, its agents were refused too. None of its slots counted, so data that was partly abroad raised no flag.

**Cause.** Slots drew on the tenant's one share, and a refusal of any agent excused all slots in the region.

**Fix.** The first ask of each slot draws on a share of its own, and only a refusal of such an ask excuses slots. Repeats, follow-ups and checks of keys draw on the tenant's.

| Option | Why not |
|---|---|
| Never refuse a slot | Tenants could get 10,000 checks a second past admission |
| Excuse no slot for load | An overload would flag honest servers |
| Score only the slots that were answered | A host would answer the lucky ones |

**Cost.** A tenant with data can take two shares of a full service. If its slots alone exceed a share, they are still refused and excused: nothing tells that from an honest fleet on a service that is too small. Its statement then lists the outage, and gives no credit for those slots.

**Test.** `TestATenantsFloodDoesNotCrowdOutItsSlots` and `TestAHostThatKeepsItsTenantOverloadedHasItsSlotsScored`.
