# An edit dropped REJECTED verdicts, and coordinators disagreed

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** Sixteen servers abroad were checked while a sheet moved every server by 11 m. The statement had as few as 5 of them outside.

**Cause.** An edit takes its place in the log before it is saved. A coordinator that read later put the edit first and dropped verdicts of the old enrolment, and one that had read them kept them.

**Fix.** A verdict whose terms have ended still counts against the name. A coordinator that has read past an edit's place goes back to the stored progress. An edit also refused the follow-ups of a check before it, so that a REJECTED might never be reached. They now go on.

**Cost.** Going back reads up to 10,000 verdicts again, or five for each server.

**Test.** `TestAVerdictThatIsSavedAfterAnEditStillCountsAgainstTheName`, `TestCoordinatorsAgreeOnAVerdictThatOvertookAnEdit`, `TestAnEditDoesNotCutFollowUpsShort` and `TestEveryCoordinatorAgreesWithTheModel`.
