# `join` and `init` refused a new volume

**Found by** an independent tester (a model) of hosts.

**How it showed.** They called a folder with only `lost+found` not empty.

**Cause.** Any entry counted.

**Fix.** That one does not.

**Cost.** None.

**Test.** `TestAJoinWhoseAnswerIsLostCanBeRunAgain`.
