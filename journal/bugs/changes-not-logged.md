# Holds, erasures and servers' changes were not logged

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** Five changes left no line in any log.

**Cause.** Each route had to ask to be logged.

**Fix.** `Request.Change` logs. A server's name is left out, since no erasure reaches a log.

**Cost.** None.

**Test.** `TestEveryChangeIsLoggedObeysARevocationAndIsMadeOnce`.
