# The repeat of a change that had changed nothing undid a later one

**Found by** an independent tester (a model) of keys and nodes, and by one who checked a record of clients' requests.

**How it showed.** A repeated upload of the current border brought it back over a narrower one. A repeated `undrain` undid a drain.

**Cause.** A request that wrote nothing left no receipt.

**Fix.** Every success with an `Idempotency-Key` leaves one.

**Cost.** One small write for each such request.

**Test.** `TestEveryChangeIsLoggedObeysARevocationAndIsMadeOnce`.
