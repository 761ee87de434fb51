# A recovery during an upgrade stopped the verifiers

**Found by** an independent tester (a model) of the backup fixes, on a cluster.

**How it showed.** A cluster of 0.6.0 lost every replica, and was recovered with the new program and `--keep-authority`. Every verifier exited, though the command said that they need nothing new.

**Cause.** `recover` always made a cluster of the newest version.

**Fix.** With `--keep-authority`, a recovery from the archive keeps the backup's version, which is at most seconds old. A folder may be from before an upgrade that was finished, and nothing in it says so. There it refuses until the operator gives `--mid-upgrade` or `--upgraded`.

**Cost.** The operator runs `upgrade finish` afterwards, as they would have.

**Test.** `TestARecoveryDuringAnUpgradeKeepsTheClustersVersion`.
