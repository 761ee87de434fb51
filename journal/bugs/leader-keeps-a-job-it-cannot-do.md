# A leader kept the lead though it alone could not do its job

**Found by** two independent testers (models).

**How it showed.** One old file of the leader's log failed with EIO. Audits gave nothing for as long as it ran, and `replica lead` could not move it, though both followers were whole.
And with the leader's clock 20 minutes off, the bucket refused it. A minute later the backup had 20 of 120 verdicts, and revocations got retry-later.

**Cause.** A damaged replica called itself unfit, so the leader was missing from its own ranking and compared itself with nobody. For the backup, nothing handed over at all.

**Fix and cost.** [One rule](../leaders-duties.md) for all such jobs.

**Tests.** `TestALeaderThatCannotReadItsLogHandsOver`, `TestALeaderThatAloneCannotUseTheArchiveHandsOverUntilItCan` and `TestAFaultOfTheArchiveThatAllHaveMovesNoLead`.
