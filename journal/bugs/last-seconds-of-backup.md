# A loss of every replica loses the last verdicts

**Open.** The log goes to the archive every 2 s, and not at all between a restore or a force and `take-archive`. A recovery lacks what was returned in that time.

**Why it stays.** A verdict could be kept from the first only by waiting for the bucket, and every check would then stop with it. A restored ledger cannot be told from a rehearsal, whose log no recovery may take.

**Fixed in part.** The backup also stood still for 30 s after all replicas restarted, in case they were a clone. They now ship early pieces under their epoch's name. Those count only while nobody else has gone on with the series,
so a ledger that still runs voids its clone's. It needs cluster version 3, and those 30 s are shipped twice. During an upgrade the pause stays, since 0.6.0 would take early pieces for rows and sweep them away.

**Fixed after an erasure.** An erasure or expiry in the last seconds before the stop had the new epoch's first entries packed before they were shipped. That gap lasted until a base could be put.
No replica now makes such a pack until 4 s after its start, and after the epoch's comparison with the backup. Disks are purged that much later, and not while the ledger waits for that comparison.
A first fix held back only the leader, and left the gap to a follower that took over.

**Tests.** `TestTheBackupGoesOnAtOnceAfterARestartOfAll`, `TestTheBackupGoesOnAtOnceThoughAnErasureCameJustBeforeTheRestart` and `TestARunningLedgerVoidsWhatItsCloneShipsEarly`. `TestKnownALossOfEveryReplicaLosesNoReturnedVerdict`, `TestKnownTheBackupGoesOnAtOnceAfterARestartDuringAnUpgrade` and `TestKnownARestoredLedgerIsBackedUpBeforeItTakesTheArchive` show the rest.

**Since 0.8.0** no cluster runs below version 3, so whatever needed an unfinished upgrade to it has [ended](../version-floor.md), with its test.
