# A resubmission gave an erased verdict whole

**Found by** an independent tester (a model) of recorded requests.

**How it showed.** It joined a save whose reply was delayed past the erasure.

**Cause.** It signed a reply that the ledger had made before it began.

**Fix.** A submission that joins a save looks the verdict up when that ends.

**Cost.** One read for such a repeat.

**Test.** `TestARepeatThatJoinsASaveSeesAnErasureThatCameFirst`.
