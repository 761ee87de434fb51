# A copied coordinator promised for the original, and the ledger stayed stopped

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** One replica was put back and one was cut off with a coordinator. An old copy of that coordinator let the rest go on. Verifiers' marks then stopped them as rolled back, for good.

**Cause.** A promise from disk counted.

**Fix.** The log lists each coordinator's process, and only that process can promise.

**Cost.** See [A proof that binds](../binding-proof.md).

**Test.** `TestACopyOfACoordinatorCannotPromiseForTheOriginal`.
