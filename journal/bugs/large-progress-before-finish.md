# A large fleet gets no statement or erasure until the upgrade from 0.5.1 is finished

**Found by** an independent tester (a model) of the upgrade from 0.5.1.

**How it shows.** With 48,000 servers that have many labels, both get retry-later.

**Cause.** Until then the progress is stored in both forms in one change, which can pass the limit of 32 MiB.

**Fix.** A progress of over 6 MiB is stored only in the form of 0.5.1 until the finish.

**Cost.** Such a fleet loses at each store what a store by 0.5.1 loses: the counts of edits in a row, and the usual reading at a lone anchor.

**Test.** `TestALargeProgressIsStoredOnlyInTheLegacyFormUntilTheUpgradeIsFinished`.
