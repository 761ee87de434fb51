# A node whose removal only the bucket recorded is back after a force

**Open.** After a force, or a restore without `--archive`, a replica takes a verifier's revocation from the archive's list. It only logs the removal or replacement of a node, and the rotation of a node's keys. If no other list survives, those credentials work again.

**What was tried.** Taking those too stopped a ledger for good, when the replica that had been replaced was one of those that were forced. A fix must leave the nodes that the ledger runs on, and name them in `status`.

**Test.** `TestKnownANodesRemovalIsTakenFromTheArchive`.
