# A restore said that the archive had more, though it had not

**Found by** a developer (a model), in `.ci/runbooks faults`, which failed in two runs of four.

**How it showed.** After a force and `take-archive`, the ledger was lost before it had shipped another verdict. A restore from a survivor that had everything exited with 3, and advised the archive's backup, which had less.

**Cause.** The folder had to have the archive's last verdict or change as an entry of the archive's history. That entry was from before the force.

**Fix.** Any entry of that history at or past that index will do. A tester (a model) found that `take-archive` had the same mistake, which is fixed in the same way.

**Test.** `TestABackupLacksNothingOfAnArchiveWhoseLastVerdictIsFromBeforeAForce`.
