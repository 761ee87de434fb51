# After going back, a restore can leave status failing (ended)

**Found by** an independent tester (a model) of the operator's tools, on a cluster.

**How it shows.** During the upgrade a tenant is closed, or zones are uploaded. The cluster goes back to 0.6.0, and restores a backup from before those changes. `status` then says that they are lost and not yet made again, until the next upgrade. The changes themselves held.

**Cause.** This release lists those kinds of change at any cluster version, and 0.6.0 cannot make them again.

**Why it stays.** To list them only from cluster version 3 would let a late list, or the archive's, lose a closure in silence for as long as an upgrade lasts. That is worse than a status that fails.

**Test.** `TestKnownNothingIsListedDuringAnUpgradeThatTheEarlierReleaseCannotMakeAgain`.

**Since 0.8.0** no cluster runs below version 3, so whatever needed an unfinished upgrade to it has [ended](../version-floor.md), with its test.
