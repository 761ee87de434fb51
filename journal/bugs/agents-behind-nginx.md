# Behind nginx, one coordinator that was not ready stopped all agents

**Found by** an independent tester (a model) of the clients.

**How it showed.** With one of two coordinators cut from the ledger, nearly every try of an agent failed, and running servers were flagged as stopped.

**Cause.** nginx passed only the calls of checks on after a 503. An agent's ask is two requests in a row, so round robin gave one of them to the bad coordinator each time.

**Fix.** An agent's two requests are handled as the calls of checks are. Other requests also go on after a 503, if they are reads, or changes of under 10 KB with an `Idempotency-Key`.

**Cost.** Operators must copy the new file. Other changes have [a fix of their own](nginx-post-not-repeated.md).

**Test.** `.ci/nginx`, with a balancer one of whose servers answers 503.
