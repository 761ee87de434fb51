# The mobile prover threw an error when all verifiers were silent

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** With the manual's timeout of 5 s, `Measure` failed with "context deadline exceeded", so the app had nothing to submit.

**Cause.** A WebSocket waits 12 s to connect, and the end of the caller's time was always an error.

**Fix.** If time runs out before any verifier has replied, there are no reports and no error.

**Test.** `TestSilenceIsNoErrorIfTimeRunsOutOnTheWebSockets`.
