# A stream stayed on a coordinator that refused every ask

**Found by** an independent tester (a model) of the clients.

**How it showed.** Behind nginx, a coordinator lost two of a region's verifiers. Each client whose stream was on it got `unavailable` for every ask, though the other could serve.

**Cause.** A stream was replaced only when a ping got a problem, and that coordinator was still ready.

**Fix.** Both clients also replace a stream when a call gets `unavailable`, if it is a second old. A client with one URL also does so after an `overloaded` that is only that coordinator's, if the stream is 5 s old.

**Cost.** Up to one new connection a second to each URL while calls get `unavailable`, and one in 5 s during an overload. Asks get retry-later until the stream has moved.

**Test.** `TestAStreamWhoseCoordinatorIsReadyButCannotServeIsReplaced` and `TestAStreamLeavesACoordinatorThatAloneIsOverloaded`, and their twins in `stream.test.ts`.
