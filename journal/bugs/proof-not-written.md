# `audit prove` exited with 0 when it could not write its proof

**Found by** an independent tester (a model) of the clients, with the output on a full disk.

**Cause.** The error of that one write was dropped.

**Fix.** It is returned.

**Test.** `TestAnAuditorsCommands`.
