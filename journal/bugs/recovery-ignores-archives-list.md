# A recovery without --archive took nothing from the archive's list

**Found by** an independent tester (a model), on a cluster.

**How it showed.** Erased verdicts were served, a revoked API key worked and a hold was gone, while `status` passed.

**Cause.** The recovery revokes the old replicas, who signed the list. The new ones rejected all of it, and went on as if it were read.

**Fix.** `recover --keep-authority` records which certificates it revoked only to replace them, and the first reading accepts those. A list that still cannot be verified stops the ledger, unless the operator has accepted that.

**Cost.** Under a new authority, a recovery without `--archive` serves nobody until `take-archive --archive-ca`, if the list has more than the backup.

**Test.** `TestARecoveredLedgerTakesTheListOfTheReplicasThatItSucceeds` and `TestARestoredReplicaAppliesNoErasureThatAWriterOfTheArchiveMadeUp`.
