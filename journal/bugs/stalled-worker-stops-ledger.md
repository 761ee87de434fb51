# A worker that read a given-up entry stopped the ledger

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A commit reached a coordinator's worker, but no coordinator. The leader died, and the follower with that entry was put back. A proof rightly went on. The worker then showed its mark, and the ledger stopped as rolled back. No answer was wrong.

**Cause.** A promise does not cover the worker's marks, and a leader that lacks any mark refuses everybody.

**Fix.** No answer of a worker's leaves its coordinator until that has a mark which covers it. So a worker's marks are now sent as tentative, and a leader that lacks one refuses only that request.
The worker then starts again, and its answer under way is retry-later.

**Cost.** A coordinator checks in once for each answer that its own mark does not yet cover. Such answers used to share a check-in.

**Wrong guess.** That it was enough to end the worker at each promise. One that is not stalled tells the replicas its mark first.

**Test.** `TestAWorkerThatReadAGivenUpEntryStopsOnlyItself`.
