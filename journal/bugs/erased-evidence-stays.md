# The evidence against an erased server stayed if its tenant had no other

**Found by** a second reader (a model) of the fixes to watched servers.

**How it showed.** By reading, and then on a cluster whose clocks were set a day ahead twice. A server was proven outside, removed and erased, and a statement was asked for.
A day later the stored progress of 0.5.0 still had its last check.

**Cause.** Erased servers' memories were dropped when a day ended. A progress that was stored before then found no server, and stopped the following of that tenant, so the day never ended.

**Fix.** A store that ends the following drops them first.

**Cost.** None.

**Test.** `TestTheEvidenceAgainstAnErasedServerIsNotKept`. On that cluster the check is now gone after the statement.
