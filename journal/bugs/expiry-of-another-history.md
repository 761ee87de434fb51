# After three restores, a tenant could not export

**Found by** an independent tester (a model) of the operator's tools, in random runs of restores.

**How it showed.** An older backup was restored, served a verdict, and was backed up. A newer one was restored, and its verdicts up to 5 expired. After a restore of the backup in between, `audit export` failed with `not_found`.

**Cause.** That log had no verdict 5, since its numbers jump. The expiry was applied as it was, with a number and a chain that the log never had.

**Fix.** In a log whose numbers have jumped, an expiry from a list is cut down to the last verdict that it covers. It stays as it is if that part of the log cannot be read.

**Test.** `TestAnExpiryOfAnotherHistoryEndsAtAVerdictThatTheLogHad`. The tester's script holds.

**The same with a late list.** An independent tester (a model) of this fix had the jump packed, and let the list turn up after a new verdict. The expiry's number lay within the pack's span, so it passed for a verdict, and the export failed again. A span whose numbers jump is now read. `TestALateExpiryThatEndsInAGapWithinAPackIsCutDown` shows it.
