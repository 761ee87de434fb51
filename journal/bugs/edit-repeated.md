# An edit of a node obeyed neither a receipt nor a revocation

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** A repeat put back an old `error_km`, and an open request moved a verifier after its key's revocation.

**Cause.** The route wrote to the catalog by itself.

**Fix.** It uses `Request.Change`, as every changing route now must. `api-keys recover` does too.

**Cost.** None.

**Test.** `TestEveryChangeIsLoggedObeysARevocationAndIsMadeOnce`, which fails for any changing route of the API's description that it does not try.
