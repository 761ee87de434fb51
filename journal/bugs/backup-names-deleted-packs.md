# A backup passed `check`, and its ledger could not be read

**Found by** an independent tester (a model) of backups.

**How it showed.** It named eight packs that had been deleted as strays.

**Cause.** Replicas with different windows cut different packs, and a backup never looked again for one that it knew.

**Fix.** Each run lists the archive. If a pack is missing it takes a replica's snapshot, and fails if none is whole. `backup check --archive` reads every pack.

**Cost.** One listing of the archive in each run.

**Test.** `TestABackupIsNotGoodUnlessTheArchiveHasItsPacks`.
