# A second recovery read an empty backup, and deleted the whole one

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A recovery brought back 10,021 verdicts. Its first replica ran for 5 s on a slow link, and the runbook was run again. That kept 21 verdicts, and the new ledger deleted the backup that had the rest.

**Cause.** A new series got its base before its log, and a reader takes the last series that has a base.

**Fix.** A base is put only once the archive has its packs, the log up to where its writer began, and the list with its key. Nothing is deleted until what replaces it has been read back. 0.6.0 may have left such a base, so a fetch that ends before its own ledger began turns to the series before, and says so.

**Cost.** The leader downloads a new series once before it deletes the old. What a ledger saves before its first backup is whole is in no backup, as before.

**Test.** `TestASeriesCountsOnlyOnceItIsWhole`, `TestAFetchPassesOverABaseThatWasPutBeforeItsLog` and `TestNoSeriesIsDeletedUntilTheNextHasBeenReadBack`.
