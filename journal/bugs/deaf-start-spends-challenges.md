# A coordinator that starts and hears no verifier spends honest challenges

**Found by** an independent tester (a model) of the core.

**How it showed.** A coordinator restarts while it cannot reach the verifiers, and its peer hears all five. It signs INCONCLUSIVE for five good reports, where `unavailable` is promised. This happens just after its start, and again while it cannot reach its peer. Nothing is wrongly confirmed.

**Cause.** With no verifier ever heard, `present < crowd` in the roster ends the first grace period after a second, and it is ready. Only `Reach.Better` then stops the verdict, and that is empty before the first comparison and 3 s after a peer's last answer.

**Fix.** If the ledger has verdicts and three or more verifiers are enrolled, the first grace period lasts until one answers. The coordinator still opens its API, so it serves reads as a running one does in a cut.
A stall no longer ends the first grace period either. A new cluster is ready without verifiers, as before, and so is a coordinator that is started `--without-witness`.
[Another fix](own-link-spends-challenges.md) covers the time before the first comparison.

**Cost.** While every verifier is dead, a restart no longer makes a coordinator ready.

**Test.** `TestACoordinatorThatStartsCutOffFromAFleetThatHasServedIsNotReady`. The tester's case showed the bug on a cluster before the fix, and not after.
