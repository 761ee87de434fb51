# An erasure missed verdicts that a second restore brought back

**Found by** an independent tester (a model) of backups.

**How it showed.** 20 verdicts were whole, and the data was said to be gone.

**Cause.** The erasure ended at the tenant's head, which was below the verdicts that the first restore had lost.

**Fix.** It reaches the history's floor. Under a least age it does so only if the history began that long ago.

**Cost.** `up_to` can be above the head after a restore.

**Test.** `TestAnErasureCoversTheVerdictsThatARestoreLost`.
