# `verify --until` passed a statement of an earlier period

**Found by** the tester of the clients (a model), by reading.

**How it showed.** A statement that cited no verdict passed `--until` with any time before its making, however long ago its period had ended. One that cited verdicts failed with any time.

**Cause.** The time was compared with the statement's extract, which is made with the statement and has a manifest only if it cites nothing.

**Fix.** It is compared with the signed end of the period.

**Tests.** `TestAStatementMustReachUntilTheTimeAskedFor`, and `TestServersFromEnrolmentToReport` on a cluster.
