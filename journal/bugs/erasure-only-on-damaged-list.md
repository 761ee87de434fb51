# `restore` missed an erasure that was only on a list moved aside as damaged

**Found by** an independent tester (a model) of backups, by reading.

**How it showed.** A replica whose data folder is behind its list finds the list damaged, and makes it again from its log. `restore` then took the new list for whole.

**Cause.** Only `replica force` looked at `ledger-erasures.json.*.aside`, and one bad line cost all the others.

**Fix.** The new list keeps every line that still fits its checksum. `restore` and `recover` apply those lines from each such file beside a list that they are given, and exit with 3 for the rest.

**Cost.** Such a file must be moved away, or the loss accepted.

**Test.** `TestTheSoundLinesOfADamagedListAreKept`, `TestARestoreStopsAtAListThatWasMovedAsideAsDamaged`.
