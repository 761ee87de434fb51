# A ledger that was rolled back overwrote or spliced its backup

**Found by** an independent tester (a model), on a cluster.

**How it showed.** Disks went back a few seconds. In one run the idle leader overwrote the only copy of the lost verdicts. In another, 601 of 1,500 new verdicts were never backed up, and a recovery gave the rest other numbers.

**Cause.** Only the holder showed a rollback, and it is written less often than the log. The leader went on with the series by its indexes alone.

**Fix.** A piece's name has the term and time of its last entry, in a field that was 0. A new epoch takes the holder only if its log has the backup's end. Otherwise it only reads the archive, and `take-archive` needs `--accept-loss`. A piece from 0.6.0 is judged by its index and its writer's term.

**Cost.** A listing of the backup twice a second during the pause after a restart. A backup that 0.6.0 has spliced already is not found: `take-archive` writes it again.

**Test.** `TestALedgerThatIsRolledBackPastItsBackupButNotItsHolderLeavesTheBackupAlone`.
