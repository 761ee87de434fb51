# A low subject rate outlasted its withdrawal

**Found by** an independent tester (a model) of overload.

**How it showed.** After `subject_rate` went from 0.01 back to 200, a subject was still told to wait 284 s.

**Cause.** A subject's debt is kept as a time, which was counted at the old rate.

**Fix.** A debt that the present rate could not have run up is dropped.

**Cost.** Raising the rate may give a subject one fresh burst.

**Test.** `TestALowSubjectRateEndsWhenItIsRaised`.
