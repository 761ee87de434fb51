# The outside check excused too many `verdict_set_aside` replies

**Found by** a reviewer (a model) of the ledger's fixes, by reading.

**Cause.** It allowed that reply for any check that was asked before a force or a restore.

**Fix.** The check must have been submitted before the loss ended, and have been still open when it began.

**Test.** Three cases of `TestPlantedViolationsAreFound`.
