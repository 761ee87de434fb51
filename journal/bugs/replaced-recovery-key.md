# A replaced recovery key read later backups, and passed their test

**Found by** an independent tester (a model), on a cluster.

**How it showed.** After `keys recovery`, the old key fetched 50 of 50 later verdicts, though `recover` refused it.

**Cause.** The backup's key followed only from the authority, and a fetch took any version of the keyring.

**Fix.** From cluster version 3, a new recovery key salts that key. The keyring keeps the last eight, so the new recovery key opens the backup from before. A fetch fails unless its key opens the last keyring.

**Cost.** The backup is written again.

**A replacement that a coordinator of 0.6.0 made,** before the upgrade or during it, left no note, so the old key read on after `upgrade finish`. A developer (a model) found that by reading.
Once the upgrade is finished, a coordinator now compares the keyrings that were listed before then, and salts the key if one had another recovery key or cannot be opened. It does so at each start until there is a salt, which costs one read of the list.
Salting at every finish was not taken: it would have every upgraded cluster write its backup again. A replacement from before keyrings were listed is not found.

**What is left.** Until `upgrade finish` the old key opens new backups. A coordinator of 0.6.0 derives the backup's key from the authority whenever it stores the keyring, and its `recover` does too, so only a new authority can shut the old key out before then.
The runbook for a theft makes one. `TestKnownAReplacedRecoveryKeyOpensBackupsUntilTheFinish` shows it.

**Test.** `TestOnlyTheNewRecoveryKeyOpensLaterBackupsAndItOpensTheEarlierToo`, `TestARecoveryKeyThatTheEarlierReleaseReplacedIsShutOutAtTheFinish`, and `.ci/runbooks faults`.

**Since 0.8.0** no cluster runs below version 3, so whatever needed an unfinished upgrade to it has [ended](../version-floor.md), with its test.
