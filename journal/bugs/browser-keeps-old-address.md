# After a change of address, a browser's bettor was refused for as long as they kept trying

**Found by** the tester of the clients (a model), on a cluster.

**How it showed.** New connections left by another address while open ones went on working. Every wager got `other_address`, and each check kept the old connections for five more minutes.

**Cause.** The prover closed its connections only if verifiers saw different addresses. It was never told which one was expected.

**Fix.** A challenge repeats the ask's `expect_address`. The prover notes the address that each kept connection was seen from, and closes those that do not fit before it measures.

**Cost.** About 40 bytes in such a challenge. A backend that picks members for the page must pass this one on too.

**Test.** `measure.test.ts`.
