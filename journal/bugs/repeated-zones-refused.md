# A repeated upload of zones was refused

**Found by** an independent tester (a model).

**How it showed.** An upload succeeded, and its repeat with the same idempotency key got `bad_region`.

**Cause.** The zones were checked against the current border before the kept answer was looked up.

**Fix.** A refusal that depends on the border is given only if the request has no kept answer.

**Cost.** Such a refusal reads the ledger once more.

**Test.** `TestARepeatedUploadOfZonesGetsItsAnswerThoughTheBorderHasMoved`.
