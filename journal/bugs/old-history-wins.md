# A recovery took the history that a restore had replaced

**Found by** an independent tester (a model), on a cluster.

**How it showed.** After a restore and `take-archive`, `recover` had none of the 300 later verdicts, and all 1,500 that the restore had given up.

**Cause.** A ledger backs itself up in turn 1 before it has made a claim, and the first takeover also made turn 1. The reader then took the longer series.

**Fix.** A takeover comes after turn 1, and after every turn that has a backup. Within one turn the later history wins, which mends the buckets that 0.6.0 left.

**Cost.** One more listing in each takeover.

**Test.** `TestTheBackupOfARestoredLedgerWinsThoughItIsShorter`.
