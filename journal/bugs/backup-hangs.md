# One stalled answer of the bucket hung `backup`

**Found by** an independent tester (a model) of backups.

**How it showed.** Its lock then refused every later run.

**Cause.** Reads had no deadline.

**Fix.** A read has a minute, and a listing three.

**Cost.** None.

**Test.** `TestAnAnswerThatStallsOrMisleadsIsAnError`.
