# A force that no coordinator has seen does not stop a proof

**Found by** the model of recovery. It was not played on a cluster.

**How it showed.** Two replicas were forced while no coordinator could reach them. One was then put back to before the force, and went on with the third by a proof. What they returned is not in the forced history, which is the later.

**Cause.** A proof learns of a force only from a coordinator's mark, or a replica that remembers it.

**Open.** The nodes that run hold just what they would after a plain restart. A cure would have a force leave its history with a coordinator before it takes effect. It was found too late to try.

**Test.** `TestKnownAForceThatNobodyServedDoesNotStopAProof` is expected to fail.
