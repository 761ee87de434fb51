# The evidence against an erased server stayed if its tenant had no other

**Found by** a second reader (a model) of the fixes to watched servers.

**How it showed.** By reading, and then in a test.

**Cause.** Erased servers' memories were dropped when a day ended. A progress that was stored before then found no server, and stopped the following of that tenant, so the day never ended.

**Fix.** A store that ends the following drops them first.

**Cost.** None.

**Test.** `TestTheEvidenceAgainstAnErasedServerIsNotKept`. It needs a day to pass, so it was not played on a cluster.
