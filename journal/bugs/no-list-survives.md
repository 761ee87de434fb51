# A restore with no list undoes erasures and revocations (open)

**Found by** a reviewer (a model) of [late lists](../review-late-lists.md), by reading.

**How it shows.** A subject is erased and a key revoked after a backup. Every replica's and coordinator's list is then lost, and there is no archive, or its list has been truncated. After the restore both are back.

**Cause.** Nothing that is left records the change. The disks and the bucket are byte for byte as they would be if it had never been made, so no rule can tell the two apart. More copies, such as on verifiers, would make it rarer and put hashes of erased names on the least trusted machines.

**Test.** `TestKnownARestoreWithNoListUndoesErasuresAndRevocations`.
