# A key that is held to a region sees all of its tenant's erasures

**Found by** a reviewer (a model) of [the sportsbook's features](../review-sportsbook.md), by reading.

**How it showed.** One state's regulator got the id, time and `subject_ref` of the erasure of a bettor who had only been checked in another state.

**Cause.** An erasure did not say which regions its verdicts were of, and afterwards no search finds them by subject.

**Fix.** An erasure notes their regions while it counts them, from cluster version 3. The feed leaves it out for a key with none of those.

**Cost.** Each counted verdict is decoded, and the erasure keeps the regions' ids. The redacted verdicts keep them too.

**What is left.** A reader must never miss the erasure of a verdict that it holds. So every key still gets an erasure whose count was cut short, and all erasures once the log has had a recovery or an expiry: a reader may hold verdicts that the ledger no longer has.

**Why a recovery has no fix.** Take two histories, in which a subject's one verdict is of New Jersey or of Colorado. Its regulator reads it, a restore loses it, and the subject is erased.
The service now holds the same bytes in both. New Jersey's reader must get the erasure in the first and must not in the second, so no rule serves both. An expiry leaves the same two histories, unless something of the subject outlasts it.

These were worked through, and none was built:

| Option | Against |
|---|---|
| Keep each subject's regions when its verdicts expire, even as a keyed filter | Whoever has the disk could ask in which states a name had been, for ever. That is more than a regulator learns now, which is a reference that it cannot turn into a name |
| Send it only to regions that have had an expired verdict | It would pass the test below, and help nobody: after a day of expiry that is every region in use |
| Send it only to a cursor that has passed a lost verdict | A reader may have stored a page and died before it stored the cursor, or have begun again with none. It would keep erased lines |
| Blind the reference, so that only a holder of the subject's lines can match it | Today's readers would match nothing, and keep erased lines. The erasure's time would still show |
| Have the reader drop what it does not know | It has been told by then |

A count that is cut short could be finished by the purge, which visits every verdict of the subject. The feed would have to hold the erasure back until then, and a purge can wait for a bucket without limit.

**Tests.** `TestARegulatorFollowsItsOwnRegionAndNoOther`. `TestKnownAfterARestoreAFeedHasOtherRegionsErasures` and `TestKnownAnErasureReachesOtherRegionsFeedsAfterAnExpiryOrAShortCount` show what is left.
