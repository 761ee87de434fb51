# A ruined backup had the age 0

**Found by** a reviewer (a model), by reading.

**How it showed.** An object that was overwritten, or whose name claimed later entries, left the backup short or useless with no sign.

**Cause.** The leader believed the listing.

**Fix.** It reads the backup and the list back in turn, checks each object's signature, and puts again what is unsound. A name that goes beyond the applied log is not believed.

**Cost.** Up to 64 objects or 64 MiB are read a minute. Of a piece of the list, only its size and first 4 KiB are compared.

**Since 0.9.0** each scrub also lists the store's tags, and first reads any object whose tag has changed. So an overwrite is found within a minute at any size, for one more listing a minute.

**What is left.** An object that rots keeps its tag, and one that is overwritten before a scrub has listed it has no earlier tag. In a backup of 2 GiB either can go unseen for half an hour.
The store tells nobody of a change, and only a read shows rot, so some delay has no fix. `TestKnownDamageToTheBackupIsNoticedAtOnce` shows it.

**Test.** `TestTheNextScrubReadsAnOverwrittenObjectHoweverLargeTheBackupIs`, `TestABackupThatIsOverwrittenIsPutThereAgain`, `TestAListThatIsOverwrittenIsPutThereAgain` and `TestANameThatClaimsLaterEntriesDoesNotStopTheBackup`.
