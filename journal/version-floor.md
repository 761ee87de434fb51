# One earlier version to support

Release 0.7.0 could run beside 0.5.1 and 0.6.0. A design review (by a model) counted 89 tests of 56 features' versions in 67 files, the save and the roll call among them.
Ten of the 62 known issues named an upgrade or an old release. Every later change to those files would have had to keep three behaviours right.

So cluster version 3 is the floor. Four checks stay, since they read what was stored and not who is running: grouped packs, erasures that void saves, a file of marks with no owner, and a log's first epoch.

## What a node does below the floor

Whoever hears of a version adopts it. A node of this release that simply spoke at version 3 would finish an old cluster's upgrade, and its nodes of 0.6.0 would stop.

| Option | Result |
|---|---|
| Take every folder for version 3 | A model's trial of 0.7.0 did this. All eight releases' data opened, but one upgraded node would raise a running cluster |
| Refuse every folder from before version 3, and add a command that raises it | Safe, but a stored ledger would not open by itself, and a verifier that was off during the last upgrade would need a person. Not built |
| Ask the replicas, and take silence for a stopped ledger | A node that is cut off would raise the cluster when the cut heals. Not built |
| **Ask the replicas, and take only refused connections at a majority for a stopped ledger** | Built, in `node/floor.go` |

A replica speaks first, so the question sends no frame. A verifier may not call replicas, and asks a coordinator. It runs until one answers, since its heartbeats carry no version.

What it cannot tell: a firewall that answers with resets looks like a stopped ledger. The cluster is then raised to version 3 when the firewall is mended. That loses nothing, but stops its nodes of 0.6.0 until they are upgraded.
Where a proxy or a firewall hides closed ports, a stopped ledger of 0.6.0 waits, and must be finished with 0.7.0.

A cluster of one replica is always found stopped, even while its coordinators run.

`upgrade finish` used to refuse a finish that would join metros and leave a region with too few. A stopped ledger is raised with no such check, and `status` then names the region.

## What failed

The trial's mechanical patch removed the check before a leader's first epoch. That looked like one more check for old releases, but every new log begins at version 1 and raises itself afterwards.
Each new cluster then numbered its first verdict 1,799,543,755,217,002 or so. About 25 tests failed at once, and the trial had run none of them.

At first a verifier waited for its answer, as the other roles do. A second reader (a model) started a stopped cluster of 0.6.0 as real processes, and it never served: coordinators answer nothing until they hear
half of the verifiers. The tests of stored clusters had passed since they run no verifiers. `TestAStoppedClusterFromBelowTheFloorStartsWithItsVerifiers` has them.
