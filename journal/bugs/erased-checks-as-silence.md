# After a restore, an erased server's last checks counted as silence

**Found by** a reviewer (a model) of the fixes to erasure.

**How it showed.** In a test, ten confirmed minutes became a signed incident, `never_checked`. So did 45 s on a cluster of 0.5.0 that was asked for statements while it came back from a restore.
The first statement named the erased server, and the incident stayed in later ones.

**Cause.** A restore redacts the verdicts at once, and brings back the server's enrolment until a coordinator erases that again. Its time since the last stored progress was counted in between, with no verdicts.

**Fix.** An enrolment that waits to be erased again is left out of the count, as an erased one is.

**Cost.** That server's time between the last stored progress and the backup is in no statement. Its verdicts are erased, so nothing can tell it.

**Test.** `TestChecksThatARestoreErasesAreNotSilence`. On the same cluster no statement now has an incident.
