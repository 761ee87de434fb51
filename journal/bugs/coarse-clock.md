# A clock that turned coarse was not noticed

**Found by** a review of the journal.

**How it showed.** By reading; it was not reproduced on a real clock.

**Cause.** Its steps were checked only at the start.

**Fix.** Every status checks them, withdraws the verifier and voids its reports.

**Cost.** Two clock readings for each beat.

**Test.** `TestAClockThatTurnsCoarseVoidsWhatItMeasured`.
