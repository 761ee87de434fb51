# One copied replica of three gave a challenge two verdicts

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A copy of one replica started beside a second, while the original and the third were cut off. Just after the copy recovered, one coordinator moved to the other side. Both sides returned verdicts.

**Cause.** The proof assumed that a replica's earlier run had ended, so a coordinator's barrier came down with any leader.

**Fix.** A promise now leaves the generations of the runs that it vouches for, and the coordinator serves again only through a leader that has dropped all earlier runs. Nobody gets a later term or entry before it has dropped them too.

**Cost.** Check-ins, promises and `ledger-promises` carry the fence, from cluster version 3. Before that there is no proof.

**Test.** `TestRandomTwinsBesideAProof`, `TestWithoutTheFenceATwinLosesAReturnedEntry`, and the model's checks of a replica that runs twice.
