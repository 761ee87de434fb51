# A late list's expiry was dropped once the tenant had one new verdict

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Verdicts expired after a backup. The restore lacked that list, the tenant made a check, and the list was appended. The expired verdicts stayed for good if the period had been changed since. If the expiry had deleted their pack from the archive, the tenant's log could not be read.

**Cause.** The expiry's last verdict may have been lost, so the replica skipped it and left it to retention, which need not make it again and may be unable to.

**Fix.** The replica finds the last verdict of its own log that the expiry covers, and cuts the expiry down to that. It reads a pack only if the snapshot cannot tell.

**Cost.** Coordinators can wait 2 s for such reads. If one fails, and verdicts from after the recovery are packed already, the expiry waits for the replica's next start. If that pack has gone for good, only retention makes it again.

**Test.** `TestALateExpiryEndsAtAVerdictThatTheLogHad`, and the tester's script on a cluster. `TestOnlyWhatCanBeAppliedIsMissing` required the skip, and now requires the cut.
