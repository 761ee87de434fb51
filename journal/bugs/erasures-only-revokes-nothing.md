# `--erasures-only` disowned renewed certificates

**Found by** an independent tester (a model) of retention and recovery.

**How it showed.** A replaced replica's credentials still copied the ledger, and running nodes never renewed again.

**Cause.** It dropped renewals with all other changes, and nodes accept any certificate that is not revoked.

**Fix.** Every certificate in a dropped change is put on its node's record, or revoked if the backup lacks that node.

**Cost.** A node that joined after the backup must join again.

**Test.** `TestChangesThatARestoreLeavesOutLeaveNoCertificateUnaccountedFor`.
