# A ruined backup had the age 0

**Found by** a reviewer (a model), by reading.

**How it showed.** An object that was overwritten, or whose name claimed later entries, left the backup short or useless with no sign.

**Cause.** The leader believed the listing.

**Fix.** It reads the backup and the list back in turn, checks each object's signature, and puts again what is unsound. A name that goes beyond the applied log is not believed.

**Cost.** Up to 64 objects or 64 MiB are read a minute, so damage in a backup of 2 GiB can go unseen for half an hour. Of a piece of the list, only its size and first 4 KiB are compared.

**What is left.** That delay. The store tells nobody of a change, and only a read shows that an object has rotted, so some delay has no fix. Comparing the tags in each listing would find an overwrite within a minute at any size, and was not built.
`TestKnownDamageToTheBackupIsNoticedAtOnce` shows it.

**Test.** `TestABackupThatIsOverwrittenIsPutThereAgain`, `TestAListThatIsOverwrittenIsPutThereAgain` and `TestANameThatClaimsLaterEntriesDoesNotStopTheBackup`.
