# An idle gate kept a revoked signing key for five minutes

**Found by** the tester of clocks, retention and revocations (a model), at 0.8.0.

**How it showed.** A Node gate that could reach a coordinator got no token for 90 s after a signing key was revoked, and then passed one of that key. The fault model excepts only a gate that is cut off.

**Cause.** A gate fetched the keys only when it got a token. If they were from one to five minutes old, it fetched in the background and used the old ones meanwhile. So not having asked was taken for having had no answer. All four gates did this.

**Fix.** A gate uses its keys only if a fetch that began in the last minute has ended. Otherwise the call waits for one, and falls back on the old keys only if that fails.
The background fetch now comes after 30 s, so a gate in steady use still waits for none.

The tester suggested waiting unless the last try had failed. That try may be minutes old, so one lost request would have brought the bug back. A timer in each gate would need a way to close it.

**Cost.** Twice as many fetches. The first call after an idle minute waits for a round trip, or for 5 s if the service is silent. If its caller allows less, it fails.

**Left.** [The minute itself](revoked-where-unheard.md).

**Tests.** "an idle gate obeys a revocation within a minute" and "an outage that was over a minute ago excuses no revoked key" in `api/gate-cases.json`, which Go, Node, Java and Python play.
