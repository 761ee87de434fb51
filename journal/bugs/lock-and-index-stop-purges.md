# Under an object lock, no purge ended while the search index kept merging

**Found by** an independent tester (a model) of the operator's tools, in 0.8.0.

**How it showed.** With no fault, the only erasure was not purged after seven times the lock, while another tenant kept checking.

**Cause.** A pass had to delete every retired segment, and the last listing every shard behind a tombstone. Routine merges keep retiring segments that are young, and so locked.

**Fix.** Both pass over a segment whose description shows that it never had the removed data. The indexer deletes those in its own time.
A merge used to inherit the oldest revision of its sources until the purge had ended, which could then wait for that merge's own lock. It now looks the pending erasures' subjects up in each source, and inherits only what it finds.

**Cost.** While an erasure is pending, a merge reads up to one more shard of each source for it.

**Not tried.** The tester suspected that a tenant which erases more often than a lock lasts may still have nothing purged, since a pass is recorded only for its latest removal.

**Tests.** `TestAPurgeEndsUnderALockThoughTheSearchIndexKeepsMerging`, `TestAMergedSegmentHoldsUpOnlyTheErasuresThatItHasEntriesOf`, and `lab/repro/operating/lock-and-index-stop-purges.sh`.
