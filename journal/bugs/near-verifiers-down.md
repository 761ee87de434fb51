# Honest servers are flagged when their town's verifiers die

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** Farther verifiers time the server over an ordinary route. After three rounds it is `slower_than_usual`, with an incident and no outage.

**Cause.** The usual excess at near verifiers is scaled by distance, though it says nothing of a long route's detour.

**Fix.** The scaling is gone. A verifier over 25 km farther than the usual one may add the whole detour of an ordinary route. Its readings clear no flag that a nearer one raised.

**Cost.** While only such verifiers are up, a moved server is found slow later, or only as `too_far`.

**Test.** `TestVerifiersThatStandInNeitherRaiseNorClearAFlag`.
