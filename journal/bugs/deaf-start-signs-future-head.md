# A coordinator that starts and hears no verifier signs heads with any date

**Found by** an independent tester (a model) of the core. **Open.**

**How it shows.** A coordinator restarts while it cannot reach the verifiers, and the replicas' clocks jump a day ahead. Its peer refuses to sign, but it signs a head that is dated tomorrow. No verdict with that date was shown.

**Cause,** by reading. The roster's `date.go` has no date while fewer than three verifiers are up, and its callers take that to allow any date. A running coordinator keeps its last date, but a starting one never had any.

**No fix has been tried.** It could fall back on the coordinator's own clock.

**Test.** `lab/known/deaf-start-signs-future-head.sh` is expected to fail.
