# Retired credentials outlasted a late list

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** After a restore without lists, their holder answered another rotation, and stayed in service once the list came.

**Cause.** The list revoked only the certificates that it knew.

**Fix.** Each finished rotation is listed with the keys that it left. A node whose entry lacks that rotation gets those keys back, and loses all others.

**Cost.** A node's entry grows by 15 bytes with each rotation. A coordinator that itself runs on retired keys needs another to end them, and `status` says that this is left to do.

**Test.** `TestALateListEndsWhatRetiredKeysHaveEarned`.
