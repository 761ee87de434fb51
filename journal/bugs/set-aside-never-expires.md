# Set-aside verdicts outlived retention

**Found by** an independent tester (a model) of retention and recovery.

**How it showed.** One was still read 98 days late.

**Cause.** They went only with the first verdict that was saved after the recovery.

**Fix.** An expiry has its cut-off, and is made for them even if no numbered verdict is due.

**Cost.** None.

**Test.** `TestVerdictsThatAreSetAsideExpireThoughNoOtherDoes`.
