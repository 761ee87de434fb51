# A replica that the ledger needs is replaced with no `--force`

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** One replica is dead, and the coordinator that is asked is cut from a second. That one is replaced, and the ledger stops.

**Cause.** `checkReplacement` refused only if the coordinator found the replica well.

**Fix.** It refuses whenever the rest are no majority. A majority has just served the request, so the coordinator's view is then wrong, and the answer is retry-later.

**Cost.** A dead replica needs `--force`, or another coordinator, while the one that is asked finds a problem with a second of three.

**Test.** `TestAReplicaThatSeemsDeadIsReplacedOnlyIfTheRestAreAMajority` in `internal/worker/admin`.
