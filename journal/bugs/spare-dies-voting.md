# A spare's death stopped a ledger that had been serving without it

**Found by** an independent tester (a model) who tried faults that other projects' users report.

**How it showed.** Of three replicas one was dead. Its spare got a vote and died. The two that were well were no majority of four.

**Cause.** The dead replica was removed only after the spare had its vote, at a coordinator's next look.

**Fix.** The dead replica leaves the membership before the spare joins, so the quorum never grows. It is still revoked last. If it returns before the spare has caught up, it gets its vote back.

A reviewer (a model) then saw by reading that, if both return at once, two coordinators could each remove one. A replacement now ends only at a later look than any removal, and only a spare that is dead is removed. No test plays that race.

**Wrong guess.** At first it got its vote back only if the spare had died. A tester (a model) showed that the whole copy then ran on two voters, so that one more death left only a restore.

**Cost.** A replica that returns needs a leader, and about 5 s, to vote again. So if one of the other two dies for good before it returns, only a restore helps.

**Test.** `TestASpareMakesNothingWorse`.
