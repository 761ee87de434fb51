# A listing that found nothing in time passed for a short one

**Found by** a second reader (a model) of the ledger's fixes.

**How it showed.** In a test, a bucket that listed no version of `holder.json` within 4 s was still written every 10 s.

**Cause.** `Holder.Write` counted only the versions that it had found.

**Fix.** A listing that runs out of time counts as long.

**Cost.** After one slow listing the holder is next written in 5 minutes. If all replicas restart meanwhile, purges wait 15 minutes.

**Test.** `TestAListingThatFindsNothingInTimeIsNoShortOne`.
