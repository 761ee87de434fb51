# The Python gate called true verdicts forged in an outage, and could hang

**Found by** a reviewer (a model), by reading, and the tester of the libraries (a model), on a cluster.

**How it showed.** Its coordinator died and one token with an unknown key came. From then on a true verdict was `forged`. With the coordinator frozen, a call had no answer in 20 s.

**Cause.** It left fetching to PyJWT, and took any of that client's errors for a forgery. PyJWT 2.6 has no timeout, and empties its cache when a fetch fails.

**Fix.** It has the cache that the other gates have, and raises `KeysUnavailable`. The published table now has failed fetches, for which Java's gate also got a limit of 5 s. A deeply nested header in Python, and a null token in Java, are now `forged` as elsewhere.

**Cost.** A caller must expect `KeysUnavailable` beside `Refused`.

**Test.** `keyCases` in `api/gate-cases.json`, which all four gates play.
