# A restore undid a recovery, and stopped the cluster

**Found by** an independent tester (a model) of retention and recovery.

**How it showed.** Every coordinator exited, since the keyring was not encrypted for it.

**Cause.** The recovery's keys and nodes were on no list.

**Fix.** They are listed, and `restore` refuses credentials whose authority the restored catalog does not know, unless a loss is accepted.

**Cost.** The lists grow by a few KB for each node at a recovery.

**Test.** `TestARestoreOfABackupFromBeforeARecoveryKeepsTheNodesThatRun`.
