# Two bad replicas of five stopped the ledger for good

**Found by** an independent tester (a model) of the ledger.

**How it showed.** Five replicas restarted together. One had a damaged segment header, and another the same or an empty folder. There was never a leader.

**Cause.** Damage that no copy could fill was given up only on a leader's word, or once all the others were whole. The others waited for the damaged one.

**Fix.** It is also given up once a majority of the voters have lost nothing and have no copy, since such a majority has every committed entry. It costs nothing.

**Test.** `TestTwoOfFiveWithDamageThatNoCopyFillsStopNothing` in `internal/ledger`.
