# A store that hides earlier versions keeps erased data (open)

**Found by** the author (a model) of [the checks of a store](../believing-a-bucket.md), by reading.

**How it shows.** The store keeps what is replaced or deleted, and lists only current versions. The erasure counts as purged.

**Why it has no fix here.** Such a store gives the same answer to every request as one that keeps nothing, so no client can tell them apart. A file system's snapshot under the store is the same case.
Only encrypting each subject's verdicts under a key that the erasure destroys would make the hidden copy useless. That key would have to outlast the loss of every replica, and so would lie in the same store.

**Test.** `TestKnownAnErasureIsNotPurgedWhileAStoreHidesAVersionWithItsData`.
