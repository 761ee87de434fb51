# A promotion that a proof gave up stopped the ledger

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A replica got its vote while the coordinators were cut off. An old disk lost that entry, and a proof rightly went on. When the absent replica returned, nobody led again.

**Cause.** The others took up its later list of members, and waited for an entry that their logs could never have.

**Fix.** A replica ignores, or forgets, a list of members whose entry its own log has gone on without.

**Cost.** None. The replicas that applied the promotion are shut out, and need empty folders.

**Test.** `TestAPromotionThatAProofGaveUpDoesNotStopTheLedger`, which returns the replica at many moments.
