# A key that is held to a region sees all of its tenant's erasures

**Found by** a reviewer (a model) of [the sportsbook's features](../review-sportsbook.md), by reading.

**How it showed.** One state's regulator got the id, time and `subject_ref` of the erasure of a bettor who had only been checked in another state.

**Cause.** An erasure did not say which regions its verdicts were of, and afterwards no search finds them by subject.

**Fix.** An erasure notes their regions while it counts them, from cluster version 3. The feed leaves it out for a key with none of those.

**Cost.** Each counted verdict is decoded, and the erasure keeps the regions' ids. The redacted verdicts keep them too.

**What is left.** A reader must never miss the erasure of a verdict that it holds. So every key still gets an erasure whose count was cut short, and all erasures once the log has had a recovery or an expiry: a reader may hold verdicts that the ledger no longer has.
To know their regions, the ledger would have to keep a record of each subject beyond the retention period.

**Tests.** `TestARegulatorFollowsItsOwnRegionAndNoOther`. `TestKnownAfterARestoreAFeedHasOtherRegionsErasures` and `TestKnownAnErasureReachesOtherRegionsFeedsAfterAnExpiryOrAShortCount` show what is left.
