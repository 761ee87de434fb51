# A torn write was taken for damage, and the ledger stopped

**Found by** an independent tester (a model) of marks and forces.

**How it showed.** A slow follower lost power, with one page of its last write missing. While it was off the others packed that range, and one of them died. The follower waited for a copy that nobody had, though it had lost nothing that it had acknowledged.

**Cause.** A later frame whose commit index covered the lost entry counted as proof that the entry had been synced. A follower that is behind writes entries that are committed already.

**Fix.** Only a seal, a later write or a later segment proves a sync. The commit index still counts in segments of releases up to 0.3.0, which have nothing else.

**Test.** `TestATornWriteOfCommittedEntriesIsNoDamage`.
