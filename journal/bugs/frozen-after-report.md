# A verifier that froze just before the submission counted

**Found by** an independent tester (a model) of the clients' record.

**How it showed.** CONFIRMED with two of five verifiers frozen for 0.2 s.

**Cause.** No news counted as health for 700 ms.

**Fix.** Each submission waits for a roll call of the verifiers that reported.

**Cost.** See [the roll call](../roll-call.md).

**Test.** `TestAReportCountsOnlyIfItsVerifierAnswersAfterTheSubmission`.
