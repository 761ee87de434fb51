# A replica that returned after a restore never passed its list on

**Found by** an independent tester (a model) of the runbooks. Release 0.7.0 did not have it.

**How it showed.** With no archive, the survivor had missed an erasure and a key's revocation. A replica with both on its list returned on its own disk. The verdicts stayed whole, and the key worked.

**Cause.** A replica sent its whole list only to a later history that it was no member of. A member was expected to follow the leader, and then send what the log lacked.
0.8.0's `restore` keeps the other replicas as learners, and one on its old disk never follows.

**Fix.** A replica sends its whole list to the leader of any later history that it hears, once for each history. It had done so only once in a run, so a second restore would have missed it too.

**Cost.** After a force, a replica that returns may send a list of which the leader has everything.

**Test.** `TestAReplicaThatARestoreLeftOutPassesItsListOn`, with a learner.
