# The prover never left UDP whose replies were dropped

**Found by** an independent tester (a model) of the clients.

**How it showed.** Behind a stateless firewall every check was `too_few_verifiers`, though WebSockets worked.

**Cause.** The hello over UDP arrived and spent the pass, so the verifier ignored the WebSocket's. The prover remembered bad UDP only if it had heard a reply.

**Fix.** For a process's first challenge, and after one with too few measured reports, the prover pings before it spends a pass. A first try counted all reports, and failed on the cluster: a verifier sends the WebSocket the void report of the exchange that UDP began. See [the prover's routes](../prover-routes.md).

**Cost.** A process's first challenge takes one more round trip. A network that begins to drop replies later still costs one challenge.

**Test.** `TestWhileRepliesOverUDPAreDroppedChallengesTakeWebSockets`.
