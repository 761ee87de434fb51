# An abandoned recovery's list undid later revocations

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A recovery was started and given up for the old disks. After a later, real one, a signing key that had been revoked in between was active.

**Cause.** A recovery joins the lists of all histories, and the abandoned one had the highest revisions.

**Fix.** With its first write in a turn, the archive's holder takes the revocations, holds and erasures from the lists of histories that it does not come from, and renames those lists.

**Cost.** Their other changes are only logged. An erasure is given this ledger's numbers by its time. A first fix dropped those, which a second tester (a model) showed.

**Test.** `TestOnlyTheErasuresAndRevocationsOfAnAbandonedRecoveryOutlastIt`.
