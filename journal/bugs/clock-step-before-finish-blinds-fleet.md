# The upgrade from 0.5.1 blinds a fleet whose clocks were once ahead

**Open.**

**Found by** an independent tester (a model) of the upgrade from 0.5.1.

**How it shows.** Clocks are put back before `upgrade finish`. Until the wrong date comes, every server is `unprovable`, none is flagged, and `status` passes.

**Cause.** The servers' progress keeps the latest date that it has seen, and waits for it. Steady time begins at the date of the finish.

**Not yet tried.** At the finish, record a step that puts steady time past every date in the log.

**Test.** `TestKnownClocksThatWereAheadBeforeTheUpgradeBlindNoFleet`, expected to fail.
