# After the archive had moved, searches for a context failed for good

**Found by** an independent tester (a model) of stored history.

**How it showed.** A subject was erased during the copy. Each search for one of its contexts then got retry-later, and `status` blamed a sound pack.

**Cause.** The copy had the index from before the purge, and the pack from after it. That looked like a forged redaction, and no later purge could find the entry.

**Fix.** If the index was begun in another archive or history, such an entry has its segment made again, and the search goes on. That also removes the erased context from the index.

**Cost.** After a move, a restore or a force, a forged redaction that a search by context meets is logged as damage to the index, and no longer fails the search. A writer of the bucket could already get that by deleting a shard.

**Test.** `TestAContextIsFoundInAMovedArchiveWhoseIndexIsFromBeforeAPurge`.
