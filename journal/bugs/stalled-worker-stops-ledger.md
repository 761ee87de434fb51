# A worker that read a given-up entry stops the ledger

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A commit reached a coordinator's worker, but no coordinator. The leader died, and the follower with that entry was put back. A proof rightly went on. The worker then showed its mark, and the ledger stopped as rolled back. No answer was wrong.

**Cause.** A promise does not cover the worker's marks, and a leader that lacks any mark refuses everybody.

**Open.** A cure needs marks that refuse only their bearer, and a worker that restarts when it is refused. It was not tried.

**Test.** `TestKnownAWorkerThatReadAGivenUpEntryStopsTheLedger` is expected to fail.
