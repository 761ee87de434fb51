# A recovery could undo upgrade finish

**Found by** an independent tester (a model), on a cluster.

**How it showed.** The bucket refused puts during the finish, and a recovery from it made a cluster of version 2, though it was given every replica's list.

**Cause.** The finish was not listed, and did not wait for the bucket.

**Fix.** The finish writes a listed entry, and is answered only once the archive's list has it. `recover` makes a cluster of the newest version if any of its lists has that entry, even with `--mid-upgrade`.

**Cost.** `upgrade finish` gets retry-later while the ledger cannot write to its archive, as in a rehearsal or before `take-archive`.

**Wrong guess.** That the finish counts as upkeep in the backup. It is a command of its own kind, which never does.

**Test.** `TestNoRecoveryUndoesAFinishThatIsListed` and `TestAFinishOfAnUpgradeSucceedsOnlyOnceTheArchiveHasIt`.
