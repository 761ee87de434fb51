# A large fleet gets no statement or erasure until the upgrade from 0.5.1 is finished

**Open.**

**Found by** an independent tester (a model) of the upgrade from 0.5.1.

**How it shows.** With 48,000 servers that have many labels, both get retry-later.

**Cause.** Until then the progress is stored in both forms in one change, which can pass the limit of 32 MiB.

**Not yet tried.** Store only the old form when both do not fit.

**Test.** `TestKnownAProgressThatFittedStillFitsBeforeTheUpgradeIsFinished`, which shows the doubling on a small fleet, expected to fail.
