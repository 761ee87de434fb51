# A proof let a cut export pass `verify --kept`

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** An export of 5 verdicts passed against a kept checkpoint of 10, given the proof that `verify` itself had asked for.

**Cause.** `verify` took whichever tree was smaller for the older one, so it showed only that the two were of one history.

**Fix.** An export that ends before a kept checkpoint fails, whatever proof is given. An extract may still be the earlier of the two, since its manifest holds it to a period.

**Test.** `TestNoProofExcusesAnExportThatEndsBeforeWhatWasKept`.
