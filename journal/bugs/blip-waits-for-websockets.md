# After a moment's outage, the prover waited 12 s for WebSockets

**Found by** an independent reviewer (a model) of the fixes to the prover's routes. No release had it.

**How it showed.** A firewall let only UDP out to the verifiers. After one challenge's exchanges were cut short, a check took 12.3 s, where 0.4.0 took 0.5 s.

**Cause.** For a minute UDP was tried only once WebSockets had failed, and a connection that is dropped in silence takes 12 s to fail.

**Fix.** The route of last resort starts after 2 s in which no other has reached a verifier.

**Cost.** On such a network, checks in that minute take 2 s longer than in 0.4.0. Where UDP stays broken, WebSockets must connect within about 2 s.

**Test.** `TestWebSocketsThatAreBlockedDoNotKeepTheProverFromUDP`.
