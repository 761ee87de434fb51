# One bettor's stated accuracy stopped a tenant's audit log

**Found by** two testers (models), one of verdicts and one of connectors.

**How it showed.** A device stated an accuracy of 1e308 km. Two checks later a verdict was saved that could never be signed. Every page of the audit log
that held it failed, and so did the feed and exports. From 1e19 km, `clears_at` was signed as a time long past.

**Cause.** The accuracy had no upper bound, and growing the circle in metres gave infinity, which JSON lacks. Claims were first written after the save.

**Fix.**

- An ask's accuracy is at most 20,016 km, which holds the whole Earth. An origin that comes from an earlier token is cut to that.
- A saved origin of infinite radius is presented with that radius. It had never been signed, so no token changes.
- Before each save, `record.CheckFitToSave` reads the record back and looks at each of its numbers. A catalog entry is read back before it is written too.
- A panic in a step of `parallel` is now its caller's, and the watch contains its own. A fold that met one is loaded again from the stored progress.

**What was not done.** Readers still stop at a record or a catalog entry that they cannot decode. Passing over one would hide a verdict, or a revocation,
so the guard stands at the write. A `clears_at` that 0.8.0 signed wrongly stays as it is, since exports that hold it must still verify.

**Cost.** Reading a record back takes 2.3 µs, beside 70 to 140 for judging it.

**Tests.** `TestEveryAskThatIsTakenEndsInAVerdictThatCanBeReadAndVerified`, `TestAnOriginWithNoBoundThatRelease080SavedIsSignedExportedAndVerified`,
`TestARecordThatCouldNotBeSignedIsNotSavedAndCostsItsBatchNothing`, `TestAnEntryThatCouldNotBeReadBackIsNotWritten` and `TestABugInOneTenantsFoldEndsNoProcessAndLeavesNoHalfOfItsWork`.
