# The replicas' lists grew with the square of the rotations

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** 450 rotations of the sealing key left 467 MiB in each credentials folder.

**Cause.** Each change lists the whole keyring, which kept every key for ever.

**Fix.** In part. Old revoked sealing keys are pruned, so rotating and revoking costs the same each time. Retired keys must stay, so rotating without revoking still grows as before. A cure needs one entry for each key.

**Cost.** `keys list` shows only the last eight or so revoked sealing keys.

**Test.** `TestRevokedSealingKeysDoNotPileUp`. `lab/known/lists-grow-with-rotations.sh` shows what is left.
