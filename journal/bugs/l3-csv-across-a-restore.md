# A CSV export across a restore succeeded with a table that was never the log

**Found by** the tester of restores (a model), on a cluster.

**How it showed.** It had 1,338 rows, of a log that had 4,052 verdicts before the restore and 52 after it.

**Cause.** Only exports with evidence checked at their end that the log still had their head.

**Fix.** The table does too.

**Cost.** One more read.

**Test.** `TestATableAcrossARestoreFails`.
