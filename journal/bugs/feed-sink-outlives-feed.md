# The sink of a killed feed delivered verdicts after their erasure

**Found by** the tester of the clients (a model), on a cluster.

**How it showed.** `audit feed` was killed while its command waited for a slow broker, and was started again. The old command's lines came after the erasure.

**Cause.** Nothing kept a run from starting beside an earlier one's command.

**Fix.** A run locks `CURSOR.lock`, and its command inherits the lock.

**Cost.** A run waits up to 30 s for the lock, and then fails. A command that leaves a daemon behind must close descriptor 3. On Windows the lock is not inherited.

**Test.** `TestARegulatorFollowsItsOwnRegionAndNoOther`.
