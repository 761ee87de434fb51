# A loss of every replica loses the last verdicts

**Open.** The log goes to the archive every 2 s, and not at all between a restore or a force and `take-archive`. A recovery lacks what was returned in that time.

**Why it stays.** A verdict could be kept from the first only by waiting for the bucket, and every check would then stop with it. A restored ledger cannot be told from a rehearsal, whose log no recovery may take.

**Fixed in part.** The backup also stood still for 30 s after all replicas restarted, in case they were a clone. They now ship early pieces under their epoch's name. Those count only while nobody else has gone on with the series,
so a ledger that still runs voids its clone's. It needs cluster version 3, and those 30 s are shipped twice. Entries that are packed before they are shipped still wait for the pause to end.

**Tests.** `TestTheBackupGoesOnAtOnceAfterARestartOfAll` and `TestARunningLedgerVoidsWhatItsCloneShipsEarly`. `TestKnownALossOfEveryReplicaLosesNoReturnedVerdict` and `TestKnownARestoredLedgerIsBackedUpBeforeItTakesTheArchive` show the rest.
