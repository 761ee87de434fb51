# A rotation of keys admitted a misplaced verifier

**Found by** the tester of claims, a model, on real processes at 217042ec.

**How it showed.** A dispute with v2 kept v1 on probation. Their route turned slow, and the operator rotated v2's keys. v1 became `active`, and counted towards CONFIRMED.
A smaller `error_km` also ended a quarantine.

**Cause.** A dispute was dropped when either listing's id changed, and that id covers the key and the metro. A conflict was also dropped if the timer's listing changed during the survey.
Any change of the error put a quarantined verifier back on probation.

**Fix.** The round trip stays with the two machines, and is judged again by their current listings. Replacing either machine forgets it. A survey that would lose a conflict is repeated.
A quarantine outlasts a smaller error.

**Cost.** A verifier on probation that was really moved may still conflict with its old round trip. `verifiers resurvey`, which is the documented step after a move, now forgets its disputes.
During an upgrade, an earlier release's coordinator may still drop a dispute.

**Tests.** `TestOnlyAListingThatMakesItsTripPossibleEndsADispute` in `internal/coordinator/survey`, and `TestWhatTheSurveyFoundBelongsToOneMachineInOnePlace` in `internal/cluster/enrol`.
