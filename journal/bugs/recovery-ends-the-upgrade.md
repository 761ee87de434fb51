# A recovery under a new authority ended an upgrade

**Found by** an independent tester (a model) of the operator's tools, in 0.8.0.

**How it showed.** In mid-upgrade, `recover` without `--keep-authority` raised the cluster version. Every verifier of the earlier release exited on its new credentials, and there was no way back.

**Cause.** The version was kept only with the authority, as if a verifier that gets new credentials also got a new program.

**Fix.** It keeps the backup's version, or the lowest that this release runs at. It takes the newest only with `--upgraded`, or if a list shows the finish.

**Cost.** After such a recovery from a backup of an earlier version, the operator runs `upgrade finish`.

**Tests.** `TestARecoveryUnderANewAuthorityDoesNotEndAnUpgrade`, and `lab/repro/operating/recovery-ends-the-upgrade.sh`.
