# A backup that ran meanwhile made a sound one look damaged

**Found by** an independent tester (a model) of retention and recovery, as a lead.

**How it showed.** A rehearsal of `recover` said that the backup was damaged, after `backup` had brought that folder up to date. No run gave a wrong ledger.

**Cause.** A run deletes the files that its new snapshot stands for.

**Fix.** `restore` and `recover` take the folder's lock, unless they may only read it. `backup audit` starts again, as `backup check` does, so that it holds up no run.

**Cost.** `backup` fails on a folder while a rehearsal reads it.

**Test.** `TestNoRestoreReadsABackupThatIsBeingWritten` in `internal/cli`, and `TestAReadOfABackupGoesOnWhenARunReplacesTheSnapshot` in `internal/ledger`.
