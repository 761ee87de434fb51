# A coordinator with no marks took one verifier for a witness

**Found by** an independent tester (a model), who was asked to break [the binding proof](../binding-proof.md).

**How it showed.** In a partition, a replica's copy went on by a proof. Beside the original, a coordinator was started from its first credentials, heard two verifiers of five, and served. One challenge got two verdicts.

**Cause.** Two exceptions to [the need for half](k2-witnesses-unreachable.md) are meant for a ledger that has just been recovered. One applied to any coordinator with no recent marks, in a cluster that had ever been forced. The other applied to any that knew no mark at all.

**Fix.** Both apply only while the log shows that no coordinator has served the new history. A first fix went by the verifiers' marks alone, which can be missing too.

**Cost.** None.

**Superseded** in 0.8.0, which [deletes both exceptions](one-zone-from-the-restore.md).
