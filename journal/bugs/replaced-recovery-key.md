# A replaced recovery key read later backups, and passed their test

**Found by** an independent tester (a model), on a cluster.

**How it showed.** After `keys recovery`, the old key fetched 50 of 50 later verdicts, though `recover` refused it.

**Cause.** The backup's key followed only from the authority, and a fetch took any version of the keyring.

**Fix.** From cluster version 3, a new recovery key salts that key. The keyring keeps the last eight, so the new recovery key opens the backup from before. A fetch fails unless its key opens the last keyring.

**Cost.** The backup is written again. A key that was replaced before the upgrade reads on until the next replacement or rotation of the authority.

**Test.** `TestOnlyTheNewRecoveryKeyOpensLaterBackupsAndItOpensTheEarlierToo`, and `.ci/runbooks faults`.
