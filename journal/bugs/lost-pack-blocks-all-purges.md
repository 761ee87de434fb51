# One tenant's lost pack holds up every tenant's erasures

**Open.**

**Found by** an independent tester (a model) of stored history.

**How it shows.** A subject in a lost pack is erased. No later erasure of any tenant counts as purged until the pack is back.

**Cause.** A replica records one revision up to which all is purged, and any pack's error stops it.

**Not yet tried.** Record progress for each removal, and let an operator give a pack up.

**Test.** `TestKnownALostPackHoldsUpNoOtherTenantsPurge`, expected to fail.
