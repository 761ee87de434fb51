# An interrupted `apply` left a replica with no credentials

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** A second run said that the cluster matched the plan. So it did after a restore that left one replica of three.

**Cause.** Each try made new keys, and nothing compared the ledger's members with the nodes.

**Fix.** A join saves its keys in the folder before it asks, and `join` and `apply` resume from them. `status` and `apply` name a replica that the ledger lacks.

**Cost.** After a restore, `status` exits with 3 until every replica is replaced or removed.

**Test.** `TestAJoinWhoseAnswerIsLostCanBeRunAgain`.
