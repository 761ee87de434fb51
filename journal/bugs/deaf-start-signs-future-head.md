# A coordinator that starts and hears no verifier signs heads with any date

**Found by** an independent tester (a model) of the core.

**How it showed.** A coordinator restarts while it cannot reach the verifiers, and the replicas' clocks jump a day ahead. Its peer refuses to sign, but it signs a head that is dated tomorrow. No verdict with that date was shown.

**Cause.** The roster's `date.go` has no date while fewer than three verifiers are up, and its callers take that to allow any date. A running coordinator keeps its last date, but a starting one never had any.

**Fix.** With fewer than three verifiers up, the ledger's time may be at most 5 s ahead of the latest of their clocks and the coordinator's own. That covers a running coordinator that hears only one or two, which had no date either.
So few clocks can only refuse. They never replace the ledger's time in what is stored.

**Cost.** A coordinator whose own clock is behind, and which hears no verifier, signs no head and is not ready.

**Test.** `TestWithTooFewVerifiersADateNeedsOneClockThatBearsItOut` and `TestAWorkerThatIsToldOfTooFewVerifiersStillRefusesAFutureDate`. The tester's case showed the bug on a cluster before the fix, and not after.
