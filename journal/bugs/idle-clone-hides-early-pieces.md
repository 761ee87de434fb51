# An idle clone's early pieces hid the real ledger's

**Found by** a developer (a model), by reading. Another confirmed it in a test. No release had it.

**How it showed.** A stopped ledger and its idle clone both started, and both shipped early pieces. The clone's log was longer, so a recovery took its pieces and lacked the real ledger's verdicts.

**Cause.** Of the runs that counted, the reader took the one with the highest index. Epochs and the time take indexes too.

**Fix.** It takes the run whose last verdict or change is furthest, and goes by length only between equals.

**Cost.** None. A clone that saves more than the real ledger still wins, [as it does later](clone-of-stopped-ledger.md).

**Test.** `TestAnIdleClonesEarlyPiecesDoNotHideTheLedgers`.
