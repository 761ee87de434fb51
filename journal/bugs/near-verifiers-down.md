# Honest servers are flagged when their town's verifiers die

**Open.**

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** Farther verifiers time the server over an ordinary route. After three rounds it is `slower_than_usual`, with an incident and no outage.

**Cause.** The usual excess at near verifiers is scaled by distance, though it says nothing of a long route's detour.

**What is left to try.** No fix has been tried. Compare with the usual only at verifiers that are about as near as the usual ones.

**Test.** `TestKnownAServerIsFlaggedWhileItsNearVerifiersAreDown` in `internal/worker/watch` is expected to fail.
