# A spare's death stopped a ledger that had been serving without it

**Found by** an independent tester (a model) who tried faults that other projects' users report.

**How it showed.** Of three replicas one was dead. Its spare got a vote and died. The two that were well were no majority of four.

**Cause.** The dead replica was removed only after the spare had its vote, at a coordinator's next look.

**Fix.** The dead replica leaves the membership before the spare joins, so the quorum never grows. It is still revoked last. If it returns while the spare is dead, it gets its place back.

A reviewer (a model) then saw by reading that, if both return at once, two coordinators could each remove one. A replacement now ends only at a later look than any removal, and only a spare that is dead is removed. No test plays that race.

**Cost.** A replica that returns while the spare copies does not vote meanwhile.

**Test.** `TestASpareMakesNothingWorse`.
