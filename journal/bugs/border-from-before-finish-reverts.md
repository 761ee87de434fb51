# A restore brings back a border that was corrected before the upgrade from 0.5.1

**Open.**

**Found by** an independent tester (a model) of the upgrade from 0.5.1.

**How it shows.** A backup from before the correction is restored. Verdicts are signed with the old border, and `status` passes, even if the border was uploaded again after `upgrade finish`.

**Cause.** No border is listed at cluster version 1. The finish lists none, and an upload of the current one writes nothing.

**Not yet tried.** List each region's border at the finish.

**Test.** `TestKnownABorderFromBeforeTheUpgradeOutlastsARestore`, expected to fail.
