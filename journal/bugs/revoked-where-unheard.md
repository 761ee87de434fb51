# A revoked key works where the revocation cannot be heard (open)

**Found by** reviewers (models) of the gate and the console, by reading.

**How it shows.** A gate takes a revoked signing key until it next fetches the keys, which is after a minute, or five if its fetches fail. A coordinator that has lost the ledger takes a revoked API key for the console's sign-in and its view of the replicas.

On every other route an API key ends when its revocation is answered, since [changes wait for all coordinators](cut-off-coordinator-old-terms.md).

**Cause.** Both are meant to work during an outage, and cannot tell an outage from a revocation that they have missed. The service does not know its gates, so it cannot ask them as it asks coordinators.

**What was considered.** Nothing was built. `keys revoke` could wait five minutes before it answers, but the thief's time would be the same. A gate that fetched the keys for each token would no longer check offline.

**Tests.** `TestOnceARevocationIsAnsweredNoCoordinatorTakesTheAPIKey`. `TestKnownAGateKeepsARevokedSigningKey` and `TestKnownACutOffConsoleTakesARevokedAPIKey` show what is open.

## Why the console's part has no fix

The console must name the silent replicas while the ledger is down. A coordinator that is cut off sees exactly what it would see if the replicas were dead, so it must answer in both cases or in neither.
A time limit only picks how long an outage may last before operators lose that view. A revocation could wait until every coordinator has heard it, but then one dead coordinator would keep a stolen key alive on every route.

Such a key gets its own description and, with the scope `monitor`, the replicas' health. It gets no verdict and changes nothing, and it ends there when the coordinator next reads the catalog.
