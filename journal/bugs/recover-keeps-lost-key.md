# A recovery key that `recover` had replaced read later backups

**Found by** an independent tester (a model) of the operator's tools, on a cluster.

**How it showed.** `recover --keep-authority --credentials` made a new recovery key. The missing one still opened verdicts from after that.

**Cause.** The backup's secret was [renewed](replaced-recovery-key.md) only where a running cluster changes its keyring.

**Fix.** Both now end in one function. As there, it needs cluster version 3.

**What is left.** After `--mid-upgrade` the replaced key goes on reading, as a second tester (a model) showed, until `upgrade finish`, since the earlier release cannot derive another secret. The keyring notes the replacement, and coordinators then renew the secret with no command, as `TestARecoveryKeyThatIsReplacedDuringAnUpgradeIsShutOutAtItsFinish` shows. A coordinator of 0.6.0 that changes the keyring meanwhile drops the note.

**Test.** `TestARecoveryThatReplacesTheRecoveryKeyRenewsTheBackupKey`.
