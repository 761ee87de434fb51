# `audit compare` succeeded across a restore

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** It exited with 0 after it had read 192 of 12,050 verdicts.

**Cause.** The check that a log still has the head from the start of a read had been given to extracts and tables, and not to `ReadPeriod`.

**Fix.** `ReadPeriod` ends with the same check.

**Test.** `TestAReadOfAPeriodFailsIfTheLogIsRestoredMeanwhile`.
