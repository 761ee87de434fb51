# One cluster's commands deleted another's archive

**Found by** an independent tester (a model) of retention and recovery.

**How it showed.** Given the other's URL, `take-archive` and `stray-packs --delete` deleted all nine of its packs.

**Cause.** A claim did not say which cluster it was of.

**Fix.** `holder.json` in the archive has the founding term, and commands and replicas refuse another's. An archive with no holder must have a claim or a pack of this ledger, or no packs.

**Cost.** A new cluster cannot reuse an old cluster's prefix.

**Test.** `TestAnotherClustersArchiveCannotBeTaken`.
