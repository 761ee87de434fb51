# An extract always failed on a bucket with ordinary latency

**Found by** an independent tester (a model) of stored history.

**How it showed.** With 100 verdicts in 100 packs at 50 ms a request, `audit export --subject` gave up after 45 s.

**Cause.** A page of proofs or verdicts ended after a number of blocks. It took longer than a request's 10 s, was thrown away, and was asked for again.

**Fix.** A page also ends after 2 s, once it has got anywhere.

**Test.** `TestEachPageFromASlowArchiveEndsInTime`.
