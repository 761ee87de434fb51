# Expired verdicts returned after a second restore

**Found by** an independent tester (a model) of retention and recovery.

**How it showed.** 40 of 60 were whole.

**Cause.** The first restore cut the expiry down to its head, and listed that under the same name.

**Fix.** A cut expiry carries its whole bounds, and lists are joined by the longest.

**Cost.** None.

**Test.** `TestAnExpiryThatARestoreCutShortIsWholeInTheNext`.
