# A restored folder that never served replaced the ledger that had

**Found by** an independent tester (a model) of the ledger.

**How it showed.** `restore` was run for l1 and for l2. l1 returned 200 verdicts. l2 was replaced by the runbook, but started on its restored folder, and the coordinators followed it.

**Cause.** The later restore has the later history, which wins whenever it appears.

**Fix.** A restored folder starts first only with the certificate that `restore` was given. With its old credentials it still wins, since that is exactly a second restore.

**Test.** `TestARestoreThatWasNeverStartedIsRefusedWithOtherCredentials`.
