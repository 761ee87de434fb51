# A ledger that its archive had stopped confirmed a backup

**Found by** an independent tester (a model) of clients' records, on a cluster. No release had it.

**How it showed.** Every node was put back, and the archive showed that. `backup` still exited with 0 and called its folder complete, without 20 returned verdicts.

**Cause.** The checks for a fork and for the archive's word stood only before coordinators' requests.

**Fix.** They also stand before the index that confirms a backup. `take-archive` must work on such a ledger, and asks for the log's index alone.

**Cost.** While a new epoch waits for the archive, or replicas have forked, `backup` exits with 3 unless it is given `--survivor`.

**Test.** `TestALedgerThatMayBeBehindItsArchiveConfirmsNoBackup`.
