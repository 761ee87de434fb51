# A Go prover waited 250 ms for each challenge if its second IP version reached more verifiers

**Found by** a second reader (a model) of the clients' fixes.

**How it showed.** With one verifier that answered only on the second IP version, the prover pinged on both before every challenge, and waited for the missing reply.

**Cause.** It could remember only that the first version was the best.

**Fix.** It remembers whichever version was the best, until a challenge gets too few reports. Trusting the first because it reaches enough would have lost that verifier from every check.

**Cost.** None.

**Test.** `TestTheIPVersionThatReachedMoreIsTakenWithoutPingingAgain`.
