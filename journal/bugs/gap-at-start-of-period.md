# A gap across the start of a period is dropped

**Open.**

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** A customer's only server lacks its label across midnight. The next day's statement has no gap, and says that it was confirmed 100% of the time.

**Cause.** A statement starts counting at the period's first row with the label.

**What is left to try.** No fix has been tried. Keep when each label was first used, and count from the period's start if that was earlier.

**Test.** `TestKnownAGapAcrossTheStartOfAPeriodIsDropped` in `internal/worker/watch` is expected to fail.
