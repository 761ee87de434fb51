# Verdicts that a second restore brought back never reached the feed

**Found by** the tester of the libraries (a model), on a cluster.

**How it showed.** An old backup was restored, and later a newer one. Its four verdicts were below the reader's cursor.

**Cause.** The cursor did not know which numbers it had skipped.

**Fix.** From cluster version 3 it keeps the jumps that it has passed. If the log has lost the verdict after one, the reader goes back to before it. Starting again from the first verdict was rejected: a large log would hold up new verdicts for days.

**Cost.** Lines may repeat after a restore.

**Test.** `TestTheFeedGivesVerdictsThatALaterRestoreBringsBack`.
