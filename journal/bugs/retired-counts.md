# A void report counted again

**Found by** an independent tester (a model) of verdicts, and one of keys (`moved-then-retired`).

**How it showed.** CONFIRMED on a verifier that had been set aside or moved, once it was retired.

**Cause.** A report was judged by its verifier's present state.

**Fix.** A removed verifier's reports are void, an entry keeps when it was last in doubt, and a doubt fences saves.

**Cost.** Saves on their way get one retry-later when a verifier is set aside or moved.

**Test.** `TestAReportThatWasVoidStaysVoid`, `TestOnlyANewPositionVoidsAVerifiersReportsAndSaves`.
