# A recovery passed through a recovery key or a period that had been undone

**Found by** an independent tester (a model) of the operator's tools, by reading.

**How it showed.** In tests, a change and its undoing were made again one by one. For a moment a replaced recovery key worked, or a mistaken retention period applied with its day of grace long past.

**Cause.** Each listed change was redone in a transaction of its own.

**Fix.** Both follow all the waiting changes, and write only the last value.

**Test.** `TestALateListNeverSetsARecoveryKeyThatWasUndone`, `TestALateListNeverSetsAPeriodThatWasCorrected`.
