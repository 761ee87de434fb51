# One slow roll call gave its whole batch `unavailable`

**Found by** an independent tester (a model) of the core, by reading.

**How it showed.** In a test. A submission that had waited 1.1 s for its roll call was judged with one that had just come. The save took 0.75 s, and both were told to retry.

**Cause.** A batch had one deadline, which was that of its first submission.

**Fix.** When the oldest one's time is up, each waits out its own.

**Test.** `TestASlowRollCallUsesUpOnlyItsOwnSubmissionsTime`.
