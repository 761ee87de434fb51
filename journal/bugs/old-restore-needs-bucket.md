# A ledger that an earlier release had restored needs its bucket in the upgrade

**Found by** an independent tester (a model) of the operator's tools, on a cluster.

**How it showed.** The ledger had been restored or forced under 0.6.0 or 0.5.1. The bucket was down while the replicas restarted one by one on this release, and no verdict was given until it was back.
From 0.5.1 any later restart did the same, until `upgrade finish`.

**Cause.** A restored ledger serves nobody until it has read the archive's list, and then records that. Earlier releases wrote no such record, and this one wrote it only from cluster version 2.

**Fix, in part.** The record is written at any version, so the bucket is needed only until an upgraded replica has led with it.

**What is left.** That first time. A folder with no record may as well be one that an earlier release has just restored, and to serve it would [bring erased verdicts back](old-backup-awaits-no-list.md). Upgrade while the bucket works.

**Tests.** `TestARestoredLedgerWaitsForTheListOnlyOnceDuringAnUpgrade`, and `TestKnownALedgerThatAnEarlierReleaseRestoredIsUpgradedWithoutItsArchive` for the rest.

**Since 0.8.0** no cluster runs below version 3, so whatever needed an unfinished upgrade to it has [ended](../version-floor.md), with its test.
