# A restore brings back a border that was corrected before the upgrade from 0.5.1

**Found by** an independent tester (a model) of the upgrade from 0.5.1.

**How it shows.** A backup from before the correction is restored. Verdicts are signed with the old border, and `status` passes, even if the border was uploaded again after `upgrade finish`.

**Cause.** No border is listed at cluster version 1. The finish lists none, and an upload of the current one writes nothing.

**Fix.** Once the cluster version has been raised, coordinators list each older border, once, with its shape if that is small. That also covers a cluster which finished earlier.
The listing is dated as the border is. Otherwise a restored cluster would list the stale border as the newest.

**Cost.** One change for each region, soon after the finish. Tenants and servers' edits from before version 2 still need the backup that the guide asks for after the finish.

**Test.** `TestABorderFromBeforeTheUpgradeOutlastsARestore`.
