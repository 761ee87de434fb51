# Retention deleted verdicts that a slow ledger had dated early

**Found by** an independent tester (a model) of retention and recovery.

**How it showed.** Two replicas were 40 days behind during ten checks. A minute after they were corrected, a period of 30 days deleted all ten.

**Cause.** Retention trusted a verdict's date, and nothing tested the ledger's time for being behind.

**Fix.** Before it saves a verdict while the ledger is over a minute behind the verifiers, a coordinator notes that day in the catalog, with the true time. Retention and least ages keep that day's verdicts until the true time is old enough. Refusing to sign was simpler, but would let verifiers that are ahead stop all checks.

**Cost.** One change to the catalog an hour while the clocks are wrong. Rightly dated verdicts of that day are kept longer.

**Superseded.** Coordinators now [refuse early dates](../wrong-dates.md). Days that were noted are still read.

**Test.** `TestAVerdictThatWasDatedEarlyIsKeptForItsWholePeriod`.
