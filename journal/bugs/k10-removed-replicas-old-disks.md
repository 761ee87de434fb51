# Removed replicas' old disks made a second ledger

**Found by** its author, by reading, and shown on a cluster by an independent tester (a model).

**How it showed.** All three replicas had been replaced and revoked. Their snapshots were started in a partition with a coordinator and a verifier that had been off since before, and returned verdicts.

**Cause.** One verifier counted as a witness.

**Fix.** A coordinator that starts, or that has lost the ledger, needs half of the verifiers or another coordinator. One verifier is enough [only after a recovery on new machines](one-zone-from-the-restore.md). [The same limit](k2-witnesses-unreachable.md) stays open.

**What is left** has no cure in the nodes. If the old disks start with a coordinator and half of the verifiers that they know, all from before the removal, they hold just what they would after a power cut of that day. Marks on most verifiers would not help, since the fleet may have been replaced too. Only an archive in reach knows better.

**Cost.** As there.

**Test.** `TestAFewVerifiersAreNoWitnessAgainstARollback`.

`TestKnownTheOldDiskOfARemovedReplicaServesIfMostVerifiersKnowNoBetter` shows what is left, and is expected to fail.
