# After a force, damaged files were deleted for an erasure that they never held

**Found by** an independent reviewer (a model) of the fixes to backups. It was a cost of [another fix](aside-outlives-erasure.md).

**How it showed.** A replica moved its damaged files aside, and the ledger was forced with `--accept-loss`. If it had ever had an erasure, those files were deleted, though they may be the last copy of verdicts that the force gave up.

**Cause.** Only the damaged snapshot said how far they had been purged.

**Fix.** After each purge a replica writes that revision to the file `purged`, with a checksum, and deletes the file before it copies packs from a peer. It moves aside with the rest, which only [a later removal](aside-deleted-for-later-removal.md) touches. Earlier releases ignore it.

**Cost.** One small synced file for each purge.

**Test.** `TestFilesThatWereMovedAsideOutlastTheRemovalsThatHadLeftThem`, and the reviewer's script on a cluster.
