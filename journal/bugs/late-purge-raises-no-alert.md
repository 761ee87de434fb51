# A purge never ended while the lead kept moving, and raised no alert

**Found by** a tester (a model), on real processes.

**How it showed.** The lead moved more often than the wait for late uploads lasts, so an erasure was never called purged. `regioncheck_ledger_pending_removals` was 0 on every replica, so `RegioncheckPurgeLate` could not fire.

**Cause.** Only the leader's memory had the wait. The metric left out the last listing.

**Fix.** From cluster version 5 the ledger records one wait at a time, and a later leader of that epoch finishes it. One is enough: the leader that ends it records its latest, so a purge takes at most two. To record all would add a change to the catalog for each second of erasures.
Every replica's metric now counts the removals that are still unlisted after the time of two waits. To count them from the start would keep the alert firing in any ledger that erases or expires something every 15 minutes.

**Cost.** One more change to the catalog for each wait. A new epoch still begins the wait again, since no clock measures across it.

**Tests.** `TestAPurgeEndsThoughTheLeadMovesMoreOftenThanItsWaitLasts`, `TestARemovalWhoseLastListingIsOverdueCountsAsPending`, and the tester's `runbooks/late-purge-raises-no-alert`.
