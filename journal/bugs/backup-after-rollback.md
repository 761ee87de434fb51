# A backup of a rolled-back ledger called itself complete

**Found by** an independent tester (a model) of clients' records.

**How it showed.** While the coordinators refused the ledger, the regular backup said `"complete": true`, and lacked a returned verdict.

**Cause.** A backup has no marks, and the leader forgot that it had refused one.

**Fix.** Old data folders now elect no leader, and a leader that lacks a mark confirms no backup. The backup is still taken, since the runbook needs it, and says that it is not complete.

**Cost.** None.

**Test.** `TestALedgerThatLacksOneClientsMarkServesNobody`.
