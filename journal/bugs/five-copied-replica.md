# One copied replica of five gave a challenge two verdicts

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** As [with three](copied-replica-two-verdicts.md), with two more replicas on each side.

**Cause.** The same.

**Fix.** A promise now leaves the generations of the runs that it vouches for, and the coordinator serves again only through a leader that has dropped all earlier runs. Nobody gets a later term or entry before it has dropped them too.

**Cost.** See [A proof that binds](../binding-proof.md).

**Test.** `TestRandomTwinsBesideAProof`, and `TestNoEntryReachesAVoterThatHasNotHeardOfTheCopy`.
