# A repeated sheet gave a server its replaced key back

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** A coordinator died while it saved a long sheet, another finished it, and the repeat applied it again.

**Cause.** The receipt was in the last part, which the other coordinator saved without it.

**Fix.** The receipt is saved in the part that decides the change, which for a sheet holds its plan. A repeat waits until the plan is finished.

**Cost.** None.

**Test.** `TestAChangeInPartsHasItsReceiptOnceItIsDecided`.
