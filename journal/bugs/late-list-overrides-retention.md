# A late list replaced a retention period, and verdicts were deleted

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A restore lost a change from 3653 days to 1, and the operator set 3653 again. When the list came three days later, the period became 1 day and every verdict was deleted within 90 s.

**Cause.** Setting the same number recorded nothing. A period from a list also kept its old date, and so had no day of grace.

**Fix.** The first setting after a recovery counts even if it is the same. Nothing expires for a day after a list brings a period.
A new kind of catalog entry, `retentionredone`, holds that time. Earlier releases ignore it.

**Cost.** Such a setting delays expiry by a day.

**Test.** `TestALateListLeavesAPeriodThatWasSetAgainToTheSame` in `internal/worker/admin`, and `TestAPeriodThatALateListBringsHasItsDayOfGrace` in `internal/worker/removal`.
