# Other erasures starved one, and locked its subject out

**Found by** a tester (a model), on real processes, with no fault.

**How it showed.** While a job erased other subjects one at a time, the erasure of a subject with 400 archived verdicts was not made in 48 s. Her submissions got retry-later for 44 s.

**Cause.** An erasure counts its subject's verdicts for up to 3 s, inside its transaction. Any other change of the tenant in that time made it conflict, and each try counted from the start.

**Fix.** The count outlives a try. A later one reads only the subject's verdicts since the last, so it is as quick as any other change. It starts again only if that same subject was erased meanwhile, or the log has had a recovery or an expiry.

**Tests.** `TestOtherErasuresDoNotStarveOneWhoseCountIsSlow`, `TestTwoErasuresOfASubjectAtOnceCountNoVerdictTwice`, and the tester's `outside/erasure-starves`.
