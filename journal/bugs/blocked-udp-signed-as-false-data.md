# Blocked UDP is signed as data that was not proven

**Found by** the tester of the clients (a model), on a cluster.

**How it shows.** An honest server's firewall began to block UDP. It got `data_not_proven`, where without WebSockets it gets `verifiers_unreachable`.

**Cause.** `Prover.order` keeps WebSockets as a route for a challenge with data, though they time only the key.

**Fix.** That route is left out for such a challenge. It could never prove data, so nothing is lost.

**Test.** `TestAProofOfDataDoesNotFallBackToWebSockets`.
