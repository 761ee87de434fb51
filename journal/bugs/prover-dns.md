# The prover waited for a lost AAAA reply

**Found by** an independent tester (a model) of bad networks.

**How it showed.** Where a router dropped AAAA replies, each check waited for the resolver's timeout, though the A replies had come.

**Cause.** Go's look-up of both IP versions returns only once it has both replies.

**Fix.** If that look-up takes over 50 ms, each version is also asked for alone. An address that has a route is used 50 ms after it comes. The joint look-up stays, since only it gives the system's order. WebSockets' names are looked up in the same way, and their addresses are tried 250 ms apart.

**Cost.** Twice the queries with a resolver that takes over 50 ms.

**Test.** `TestALostReplyForOneIPVersionIsNotWaitedFor` and `TestALostReplyForAWebSocketsNameIsNotWaitedFor`.
