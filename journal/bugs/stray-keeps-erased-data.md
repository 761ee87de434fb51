# After a rollback, stray packs kept an erased subject's verdicts

**Found by** an independent tester (a model) of the operator's tools, in 0.8.0.

**How it showed.** After a rollback and `take-archive`, a subject was erased before its tenant had a new verdict. The erasure was called purged, and the stray packs kept its verdicts of the lost time whole.

**Cause.** An erasure covers numbers up to the tenant's head, or up to the floor of the history. A rollback keeps the history, and a tenant's numbers jump only at its next verdict. So the lost numbers were above both.

**Fix.** A head also has `GivenUp`, which is above the numbers of the last log that was given up, and below all to come. An erasure reaches the higher of that and the floor.
To raise the floor itself would not do, since the head's history and the feed's cursors are derived from it.

**Cost.** The reply with a head is longer from cluster version 5, and the fix counts only from then. An erasure that was made before is not widened: repeat it.

**Tests.** `TestTheHeadOfARolledBackLedgerIsAboveWhatWasLost`, `TestAnErasureCoversTheVerdictsThatARollbackLost`, and `lab/repro/operating/stray-keeps-erased-data.sh`.
