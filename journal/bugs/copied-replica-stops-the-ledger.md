# A copied replica left the ledger stopped as rolled back

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A copy of one replica started where it could not reach the leader, though the coordinators could. Both sides committed, and no check worked even after the copy was stopped.

**Cause.** Coordinators gave the copy a proof, and went on with the old leader.

**Fix.** A coordinator promises nothing while a replica that is said to be absent leads, or follows a leader that is not among the rest. A first fix lacked that last condition, so a follower whose disk hung blocked every proof. If it does promise, [the fence](copied-replica-two-verdicts.md) ends that leader's majority.

**Cost.** A proof can wait up to a second longer for a leader that has just frozen.

**Test.** `TestACoordinatorThatHearsTheAbsentReplicaLeadGivesNoProof`.
