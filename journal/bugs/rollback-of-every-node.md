# A rollback of every node is served

**Open.** No fix is possible.

**Found by** the developer of the rollback fixes.

**How it shows.** Every disk of every node is put back. The cluster serves, and the verdicts since then are gone. Their challenges expire, and [their numbers are not used again](../jumping-numbers.md).

**Cause.** No node has any evidence left, and [the same state once had to serve](../durable-witnesses.md#what-cannot-be-had). Only a tenant's kept verdict shows the loss, with `verify --kept`.

**Test.** `lab/known/rollback-of-every-node.sh`, expected to fail.
