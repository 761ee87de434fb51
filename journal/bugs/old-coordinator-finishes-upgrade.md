# `upgrade finish` succeeded when a coordinator of 0.6.0 answered

**Found by** a tester of this release's first changes (a model), on a cluster. It was never released.

**Cause.** That coordinator's newest version was already active, so it answered with success, and the command did not look at the version.

**Fix.** The command exits with 3 unless its own newest version is active.

**Test.** `TestAnUpgradeIsNotFinishedByACoordinatorOfTheEarlierRelease`.
