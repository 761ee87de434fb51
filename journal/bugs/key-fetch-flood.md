# Made-up key ids flooded a service that was in trouble

**Found by** an independent tester (a model) of the clients.

**How it showed.** With the ledger down, 2,000 tokens with an unknown `kid` caused 2,001 fetches of the keys, in Go and in Node.

**Cause.** The pause between fetches was counted from the last one that succeeded.

**Fix.** For a second after a fetch fails, a gate gives the same failure and does not fetch.

**Cost.** A gate with no keys recovers up to a second later.

**Test.** `TestAFetchThatFailsIsNotRepeatedAtOnce`, and its twin in `gate.test.ts`.
