# A force went ahead beside a leader that the operator could not see

**Found by** a reviewer (a model), by reading, and shown on a cluster by an independent tester (a model).

**How it showed.** The operator reached only a restarted replica, which reached a follower but not the leader. The force exited with 0. When the leader died, a verdict that it had returned was set aside.

**Cause.** [The guard](force-beside-a-leader.md) was in the command, which saw no replica with a leader.

**Fix.** A replica's answer to a peer says whether it has a leader, and a replica refuses a force on any such answer. For a leader that is elected later, see [the force on a minority](force-on-a-minority-strikes-later.md).

**Cost.** One more field in an answer, which earlier releases ignore.

**Test.** `TestAReplicaRefusesAForceWhileItsPeerHasALeader`.
