# A hung credentials disk stopped a coordinator's verdicts

**Found by** a reviewer (a model) of the ledger's fixes, by reading.

**How it showed.** In a test, every save waited for ever behind one write of `ledger-marks`, and so did the coordinator's stop.

**Cause.** That write had no time limit.

**Fix.** A disk that takes 2 s counts as one that has failed: the coordinator logs an error, and returns verdicts without waiting until the write ends. They are on a majority of the replicas.

**Cost.** Meanwhile their marks are only in its memory and with the verifiers. A coordinator still needs room for that file at its first start.

**Test.** `TestAHungDiskForMarksStopsNoVerdict`.
