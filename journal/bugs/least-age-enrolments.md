# A least age did not keep a silent server's enrolments

**Found by** an independent tester (a model) of backups.

**How it showed.** An erasure wiped today's enrolment of a server with no verdict.

**Cause.** Enrolments were looked at only if the count of verdicts was cut short.

**Fix.** They are always looked at under a least age. One function now finds the bound of both an erasure and an expiry.

**Cost.** None.

**Test.** `TestALeastAgeKeepsTheEnrolmentsOfAServerThatHasNoVerdict`.
