# A force that no coordinator had seen did not stop a proof

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** the model of recovery. It was not played on a cluster.

**How it showed.** Two replicas were forced while no coordinator could reach them. One was then put back to before the force, and went on with the third by a proof. What they returned is not in the forced history, which is the later.

**Cause.** A proof learnt of a force only from a coordinator's mark, or a replica that remembered it.

**Fix.** The winner of a force's election first has a coordinator keep the new history's first term as its ticket. A proof needs every coordinator, and fails on such a ticket. A force that wins no election leaves none.

**Cost.** A force needs one coordinator in reach, even if all are given up by name. Without any the ledger could serve nobody anyway.

**Wrong guess.** That the plea could carry an empty fence. In a ledger's first history that would have replaced the coordinator's own.

**Test.** `TestAForceThatNobodyServedAndAProofNeverBothTakeEffect` cuts the coordinators off at each step of the force.
