# A node whose removal only the bucket recorded is back after a force

**Found by** the developer (a model) of the backup fixes.

**How it showed.** After a force, or a restore without `--archive`, the removal or replacement of a node and the rotation of its keys were only logged. If no other list survived, those credentials worked again.

**Cause.** A first try at taking them had stopped a ledger for good, when the replica that had been replaced was one of those that were forced.

**Fix.** They are taken, and the guard stands where they are applied. A coordinator puts off the end of a replica without which the others are no working majority, and its own. `status` names the change until it is made.

**Cost.** Such a node keeps its credentials until the operator has mended the others.

**Tests.** `TestALateListEndsAReplicaOnlyOnceTheLedgerCanSpareIt`, and `TestNoRecoveryGivesARightBack`, which takes 15 kinds of change through five recoveries.
