# The first burst of refusals paged nobody

**Found by** the tester of the operator's tools, a model, on real processes at 217042ec.

**How it showed.** 150 of about 400 asks were refused between two scrapes. A real Prometheus with the shipped rules recorded no missed check.

**Cause.** Each tenant, region and result got its series at its first increment, and `rate` ignores a series' first value.

**Fix.** The budget counts `regioncheck_missed_total`, which exists at 0 from the start.

**Cost.** The new rules see no refusals at a coordinator of an earlier release, so load them after the roll.

**Test.** `TestTheCountersOfMissedChecksExistBeforeTheFirstIsMissed` in `internal/coordinator`.
