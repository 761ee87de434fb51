# With a dead first name server, the Node gate never got the keys

**Found by** an independent tester (a model) of the clients.

**How it showed.** Each look-up took 5 s, and 140 of 140 calls of a gate timed out.

**Cause.** A request has 5 s, and its look-up was thrown away with it. So each request began again.

**Fix.** The connections to a coordinator share one look-up, which outlives them. Its answer stands in whenever a later look-up takes over 500 ms. Letting the whole connection outlive its caller would have left sockets open to a frozen coordinator, and failed again each time the connection went idle.

**Cost.** The first calls still time out. With a slow resolver, one connection may go to an address that has just changed.

**Test.** "a look-up that outlasts its call serves the next ones", in `client.test.ts`.
