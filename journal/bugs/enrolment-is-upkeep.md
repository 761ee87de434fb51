# A rollback that lost only an enrolment was served

**Found by** the tester of the fix that caused it (a model), on real processes. No release had it.

**How it showed.** After a rollback of every node, an enrolled server was gone, though the backup had it.

**Cause.** To let [an idle clone](idle-clone-stops-ledger.md) stop nothing, every transaction that is not listed counted as upkeep.

**Fix.** One that adds to `audit changes` is no upkeep.

**Test.** `TestTheBackupStopsALedgerThatHasLostOnlyARecordedChange`.
