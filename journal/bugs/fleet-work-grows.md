# One tenant delays the others' feeds, and old statements read all later edits

**Found by** a reviewer and a developer, both models, by reading. Neither was shown on a cluster.

**How it shows.** A tenant that is slow to follow holds up every later tenant's feed, for 10 s or more in each round. A statement of a past period, or an old page of the feed, reads every version that has ended since, and starts again when it runs out of time.

**Cause.** One loop followed all tenants in turn. The search for versions had no end but that of the history.

**Fix.** The loop waits half a second for a tenant, and then goes on beside it. The search ends when it has all, and its repeat passes over what it has ruled out. A statement reads the edits in its gaps only up to its last version.

**Left.** A statement still reads every erasure, as `TestKnownAStatementReadsEveryErasure` shows. Erasures are kept by id, so to find a subject's takes a new index, which every restore and late list would have to keep right. That was not built, since the statement is only slower.
A new name costs a read of every removed server that has evidence against it, because a memory holds no name (`TestKnownANewNameCostsAReadOfEveryRemovedServerWithEvidence`).
Changes, past days and former enrolments are kept for ever by design, since auditors and statements need them (`TestKnownPastDaysAndEnrolmentsOutliveTheirVerdicts`).

**Tests.** `TestASlowTenantHoldsUpNoOthersFeed` and `TestASearchForFormerVersionsKeepsItsProgress`.
