# Moving every coordinator stranded running nodes

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** Half the nodes knew only removed coordinators, and never heard of a revocation again, while `status` was healthy.

**Cause.** Nothing asked whether nodes had learned of the new coordinators.

**Fix.** Each check-in reports the coordinators that the node has saved, and what it is failing to do. A removal waits until every node knows one that stays. `status` names a running node that is silent or failing. A node obeys revocations that it cannot save.

**Cost.** A removal may wait a few seconds. [A node that is off](removal-strands-node.md) needed a second fix.

**Test.** `TestARemovedCoordinatorStrandsNobodyAndLosesItsOpenConnections`, `TestNodesThatAreSilentFailingOrAboutToBeStrandedAreNamed` and `TestANodeObeysRevocationsThatItCannotSave`.
