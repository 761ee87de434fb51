# After `--erasures-only`, a second restore could bring an intruder's changes back

**Found by** an independent tester (a model) of the operator's tools, by reading.

**How it showed.** In a test, a change that had been left out was applied if an old replica's list came first.

**Cause.** The change and the record that it was left out have one id. Lists kept whichever came first, so old lists never gained that record.

**Fix.** Lists keep both, and the record wins.

**Cost.** To take back an `--erasures-only`, restore with copies of the lists from before it.

**Test.** `TestAChangeThatARestoreLeftOutStaysOutInAnyOrderOfTheLists`.
