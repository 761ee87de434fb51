# An export that ran across a restore spoilt the whole export that it was adding to

**Found by** an independent tester (a model) of the clients.

**How it showed.** On a slow link, the ledger was restored between two pages. The run exited with 0 and replaced the file's signed end, and the file never verified again. It was the only signed proof of the verdicts that the restore had lost.

**Cause.** The export took a jump in the numbers for the end of its range, and wrote the head from before the restore. It never compared what it wrote with that head.

**Fix.** It writes only verdicts that extend its chain, and an end only if the last of them is the head's. An extract had the same mistake, so it checks at its end that the log still has its checkpoint's last verdict.

**Cost.** One hash for each verdict, and up to two more calls for an extract. A table has no proofs and is not checked: across a restore it has some of the lost verdicts, or none.

**Test.** `TestAnExportAcrossARestoreFailsAndSpoilsNothing`, `TestAnExportWritesNoVerdictThatBreaksItsChain` and `TestAnExtractAcrossARestoreFails`.
