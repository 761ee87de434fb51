# A gap across the start of a period is dropped

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** A customer's only server lacks its label across midnight. The next day's statement has no gap, and says that it was confirmed 100% of the time.

**Cause.** A statement starts counting at the period's first row with the label.

**Fix.** If no server has the label at the period's start, the statement looks for the label in earlier days, and counts from the start if it finds it. Edits in a server's first gap are listed too.
The servers' versions cannot answer this, because an erasure removes their labels. A new entry for each label would have missed all that is stored already.

**Cost.** Such a statement reads one index for each earlier day. A search that runs out of time goes on from there. A past period's statement can differ from the one that an earlier release signed.

**Test.** `TestAGapAcrossTheStartOfAPeriodCounts`.
