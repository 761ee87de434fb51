# Every ask failed if a proxy refused WebSockets with a 5xx

**Found by** an independent tester (a model) of the clients.

**How it showed.** Behind a proxy that answers an upgrade with 501, 20 of 20 asks failed in Go and in Node.

**Cause.** Any status from 500 up was taken for a failed coordinator.

**Fix.** After a 5xx that is not a problem document, calls go as plain requests for 2 s. It is not a minute, since a balancer also answers so while a coordinator restarts.

**Cost.** Behind such a proxy, one refused upgrade every 2 s.

**Test.** `TestACallGoesAsARequestIfAProxyFailsTheUpgrade`, and "a 5xx to the upgrade means plain requests" in `stream.test.ts`.
