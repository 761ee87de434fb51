# A server that is REJECTED while the replicas' clocks are behind is missing from the statement

**Found by** an independent tester (a model) of the clients.

**How it shows.** The replicas' clocks are an hour behind. A server is abroad and REJECTED, and is home and CONFIRMED before they are corrected. The signed statement covers those verdicts, verifies, and says "Proven outside at some time: 0". The log keeps the verdicts.

**Cause.** In `internal/worker/watch/progress.go`, a verdict dated before `SettledMs` settles no time, and an incident exists only as settled time. The later CONFIRMED clears `OutsideMs` before any is settled.

**Fix.** Every REJECTED makes an incident, even one of no length, and so does any flag that a verdict with such a date leaves. It is placed where the count of time stood. The summary counts such incidents.
This also mends a REJECTED in a statement's last millisecond, or in that of an edit, which a tester had left as a lead.
`TestAFlagOutlivesWhatItWasAboutUnderAnotherCause` has the latter, so it now checks the citations of both enrolments' incidents.

**Test.** `TestAProofFromWhileClocksWereBehindIsAnIncident`, `TestARejectionInAStatementsLastMillisecondIsAnIncident`. The case that showed it holds on a cluster.
