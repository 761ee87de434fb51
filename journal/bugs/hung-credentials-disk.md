# A hung credentials disk stopped a coordinator's verdicts

**Found by** a reviewer (a model) of the ledger's fixes, by reading.

**How it showed.** In a test, every save waited for ever behind one write of `ledger-marks`, and so did the coordinator's stop.

**Cause.** That write had no time limit.

**Fix.** A disk that takes 2 s counts as one that has failed. The first fix then returned verdicts with no mark. Now [the coordinator steps aside](../durable-witnesses.md#a-disk-that-cannot-keep-marks).

**Test.** `TestNoVerdictIsReturnedWithoutItsMark`.
