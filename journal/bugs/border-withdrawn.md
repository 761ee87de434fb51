# A confirmation outlasted the border that it was judged by

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** A server abroad was confirmed once under a border that was too wide. It stayed `confirmed` after that was withdrawn, and the next day's statement named only the true border.

**Cause.** A confirmation kept no border, and a day listed only the borders of its own verdicts.

**Fix.** The accounts follow each region's versions. A confirmation ends with its border, and a REJECTED holds again when its border returns. A day lists each border that its confirmed time rests on.

**Cost.** After any new version of a region, its servers are `silent/new` until their next checks.

**Test.** `TestAConfirmationEndsWithItsBorder`, `TestAStatementListsTheBorderOfAConfirmationFromTheDayBefore` and `TestEveryCoordinatorAgreesWithTheModel`.
