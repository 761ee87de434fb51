# A force gave up verdicts that the archive's backup had, and did not say so

**Found by** a tester (a model) of the backups.

**How it showed.** The forced replicas were behind the backup, or could not confirm their last verdicts. The force lost those or set them aside. Only `take-archive` said so, when the ledger had already served without them.

**Cause.** A force never looked at the archive.

**Fix.** The replicas first take the backup's signed pieces as marks, and commit what those confirm. If the backup has more even so, or cannot be read, the command says so, with and without `--accept-loss`.

**Cost.** A force waits up to 3 s for the archive.

**Test.** `TestAForceIsToldWhatTheBackupHas`.
