# Traces outlive an erasure (open)

**Found by** reviewers (models) of erasure and extracts, by reading.

**How it shows.** Whoever has a disk or a backup can test a guess against the SHA-256 of an erased name, and an `audit` key can do so with an extract. A hold's label stays in `audit changes` after the hold is removed and its subject erased.
An expired verdict stays redacted in its pack until the tenant's last verdict there expires.

**Cause.** An erasure is kept for ever, so that it applies again to any pack or backup that comes back. The list of changes is never edited.

**What was considered.** Nothing was built.

- *A keyed hash.* A recovery must match an old backup's verdicts with the erasure, with only the disks or the bucket. So the key would lie beside the hashes, and a guess could still be tested.
- *Deleting the erasure after its purge.* A restore from an older backup would then bring the verdicts back.
- *An extract that is silent about erasures.* A tenant could then erase a subject's verdicts and give an auditor a signed statement that there were none.
- *Removing labels.* The replicas' lists are only appended to, and must bring a lost hold back. They could hold the label under a key that the erasure deletes, but that key would have to outlast a restore too. A hold with no label leaves nothing.

**Tests.** `TestKnownAnErasedNameCanBeGuessed`, `TestKnownAnAuditKeyLearnsThatANameWasErased`, `TestKnownAnExpiredVerdictsOutlineStaysInItsPack` and `TestKnownAHoldsLabelOutlivesTheErasure`.
