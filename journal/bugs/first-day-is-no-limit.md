# `--to 0001-01-01` was no limit

**Found by** an independent tester (a model) of the clients.

**How it showed.** `audit`, `audit export` and `audit changes` gave everything, and `fleet report` ran until now. A script whose date is unset can pass that day.

**Cause.** It is Go's zero time, which stood for a flag that was not given.

**Fix.** Every flag of a time reads it as a nanosecond later.

**Test.** `TestATimeThatIsGivenIsNeverTakenForNone`.
