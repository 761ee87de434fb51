# A running replica did not notice a flipped bit in its list

**Found by** an independent tester (a model) of backups.

**How it showed.** An erasure was answered that no readable list had.

**Cause.** Only the size was compared.

**Fix.** The file is read back before each addition, and every 15 s.

**Cost.** Each listed change reads the whole list.

**Test.** `TestAFlippedBitInARunningReplicasListIsMended`.
