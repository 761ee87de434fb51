# One failing route takes a verifier out for all provers

**Found by** a reviewer (a model), by accident. **Open.**

**How it shows.** With untrusted WebSocket certificates on two verifiers of five, checks over UDP were `verifiers_down`.

**Cause.** An ask does not say how its prover will connect, so [a verifier is usable for all or for none](../reach.md).

**Not tried.** To keep such a verifier would give browsers picks that they cannot reach. An ask would have to name its transport, which is a new feature.

**Test.** `TestKnownOneFailingRouteTakesAVerifierOutForAllProvers` is expected to fail.
