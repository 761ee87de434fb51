# After `recover`, a rotation put to use a signing key that the old cluster knew

**Found by** a reviewer (a model), by reading, and then shown on a cluster.

**How it showed.** A backup was taken while a signing key was staged. After `recover`, `keys rotate signing` made that key the active one, though whoever had an old coordinator knew it.

**Cause.** `recover` replaced the keyring's readers without the step that revokes staged keys when a reader leaves.

**Fix.** It drops each old reader as the removal of a coordinator does.

**Cost.** If that key was put to use after the backup and no list says so, its tokens no longer verify, like those of any later key.

**Test.** `TestTheRecoveryKeyAndABackupAreEnough`, which now stages a signing key before its backup, and the same case on a cluster.
