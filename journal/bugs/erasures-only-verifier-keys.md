# `restore --erasures-only` brought back report keys that verifiers had deleted

**Found by** an independent tester (a model) of backups.

**How it showed.** Verifiers whose keys had been rotated since the backup ran and checked in, but counted as down for good.

**Cause.** The restore kept their newer certificates, and not their newer report keys.

**Fix.** If the lists' last entry for a node has another key than the backup, the restore asks the node for its key, as a rotation does. The listed key is not taken, since an intruder may have written it.

**Cost.** None.

**Test.** `TestARestoreThatLeavesOutARotationTakesTheKeyThatTheNodeHas`.
