# The prover stayed on an IP version that reached too few verifiers

**Found by** an independent tester (a model) of the clients.

**How it showed.** IPv6 reached three verifiers of five and IPv4 all, and every check was `too_few_verifiers`.

**Cause.** The first reply chose the route, and nothing was remembered of how it ended.

**Fix.** For a process's first challenge, and after one with too few reports, the prover pings on both versions and takes the one on which most reply. See [the prover's routes](../prover-routes.md).

**Cost.** A process's first challenge takes one more round trip. On such a network each waits 250 ms for its pings.

**Test.** `TestAnIPVersionThatReachesTooFewGivesWayToTheOther`.
