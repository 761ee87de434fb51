# Servers at the end of a long list are signed as stopped

**Its fix is replaced.** [Statements now sign only measurements](../measured-statements.md). The time has no verdict under the new terms, and is no incident.

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** A list that takes over six intervals to save edits a server in its last rows. The server is CONFIRMED throughout, and its statement says that it stopped being checked.

**Cause.** The edit is dated before its first part, but agents get the old terms until their own part is saved.

**Fix.** The last part records when it was sent. Until then, the waits of each listed server that needs its new terms stand still, and it misses no slot. A server that was silent stays so.
Two other cures were dropped on paper. Dating the edit by its last part leaves the first rows' verdicts with no enrolment. An outage for each server ends too early, since the agent's time to learn of the edit would already be used up.

**Cost.** A listed server that stops meanwhile is flagged later, by at most the time of saving. It is not counted as confirmed in that time.

**Test.** `TestTheTimeThatAListTakesToSaveIsHeldAgainstNoServer`, `TestNoSlotIsMissedWhileItsTermsAreBeingSaved` and `TestALongListEndsNoSilence`.
