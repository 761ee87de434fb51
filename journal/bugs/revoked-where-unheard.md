# A revoked key works where the revocation cannot be heard (open)

**Found by** reviewers (models) of the gate and the console, by reading.

**How it shows.** A gate takes a revoked signing key until it next fetches the keys, which is within a minute, [idle or not](idle-gate-keeps-a-revoked-key.md), or five if its fetches fail. Until 0.8.0, a coordinator that had lost the ledger took a revoked API key for the console's sign-in and its view of the replicas.

On every other route an API key ends when its revocation is answered, since [changes wait for all coordinators](cut-off-coordinator-old-terms.md).

**Cause.** Both are meant to work during an outage, and cannot tell an outage from a revocation that they have missed. The service does not know its gates, so it cannot ask them as it asks coordinators.

**What was considered.** Nothing was built. `keys revoke` could wait five minutes before it answers, but the thief's time would be the same. A gate that fetched the keys for each token would no longer check offline.

**Tests.** `TestOnceARevocationIsAnsweredNoCoordinatorTakesTheAPIKey`. `TestACutOffConsoleTakesNoRevokedAPIKey`. `TestKnownAGateKeepsARevokedSigningKey` shows what is open.

## The console's part is fixed

0.7.0 argued that this had no fix: the console must name the silent replicas while the ledger is down, and a coordinator that is cut off sees exactly what it would see if they were dead. So it must answer in both cases or in neither.
The wrong guess was the first half. `replica status` gives the same view with a replica's credentials, and the runbook uses that. So the console now answers in neither case, and its route for the replicas' health is deleted.
A time limit would only have picked how long a stolen key works.
