# The upgrade from 0.5.1 blinds a fleet whose clocks were once ahead

**Found by** an independent tester (a model) of the upgrade from 0.5.1.

**How it shows.** Clocks are put back before `upgrade finish`. Until the wrong date comes, every server is `unprovable`, none is flagged, and `status` passes.

**Cause.** The servers' progress keeps the latest date that it has seen, and waits for it. Steady time begins at the date of the finish.

**Fix.** At cluster version 3, a progress that is over a minute ahead is brought back to the present, once (`watch/rewind.go`). That also mends a cluster which finished its upgrade to 0.6.0.
Days that the clocks leapt over are counted again. Time that the service really ran through under wrong dates keeps its accounts, and is not counted twice.
A step in the ledger's steady time was the first idea. It would have kept an outage that never happened in every such day's statement.
The tester of this fix, a model, found that an interval which was shortened under the wrong clocks still counted as just shortened. It now counts from the rewinding.

**Cost.** Until `upgrade finish`, such a fleet is still `unprovable`, because an earlier release would undo the rewinding. `status` fails once every node is upgraded, and not before, since the rolling upgrade waits for it. That needs the progress to have been stored with the wrong date, as it is at a midnight, a statement or 10,000 verdicts (`TestATenantIsAheadFromALeapUntilItIsRewound`).
A statement of a leapt day [that 0.5.1 signed](rewinding-changes-signed-days.md) while the clocks were wrong differs from a later one. Checks from the time in which the fold waited are in no count.

**Test.** `TestClocksThatLeaptBeforeTheUpgradeBlindNoFleet` and `TestTimeThatWasServedUnderWrongDatesIsNotCountedAgain`.
No release runs below cluster version 3 now, so nothing waits for the finish. `TestKnownNoTimeIsCountedUntilTheDateHasCaughtUp` is expected to fail.
