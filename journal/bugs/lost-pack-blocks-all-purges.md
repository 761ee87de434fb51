# One tenant's lost pack holds up every tenant's erasures

**Found by** an independent tester (a model) of stored history.

**How it shows.** A subject in a lost pack is erased. No later erasure of any tenant counts as purged until the pack is back.

**Cause.** A replica records one revision up to which all is purged, and any pack's error stops it.

**Fix.** A pass that has done all but its work on lost or locked packs reports that, with the tenants whose removals concern those packs. Every other tenant's erasure counts as purged.

**What is left.** A tenant that has verdicts in the lost pack, or in its group, waits until the pack is back or has expired. Nothing else shows whose verdicts it had, and an altered copy may still hold them.

**Test.** `TestALostPackHoldsUpNoOtherTenantsPurge`.
