# Held verdicts were deleted within seconds of a restore

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three tenants had a period, and a hold that was added after the backup. The ledger was restored without the holds while the coordinators ran. All nine held verdicts had expired by the first read, though a restore gives a day of grace.

**Cause.** A coordinator worked out the cut-off, and then waited up to a minute for the ledger. It went on against the restored one, and its transaction looked again only at the holds and the number of days.

**Fix.** The transaction works out the cut-off again, from its own snapshot, and commits nothing if that differs.

**Test.** `TestANewPeriodOrDayOfGraceStopsAnExpiryUnderWay`. The tester's script holds.
