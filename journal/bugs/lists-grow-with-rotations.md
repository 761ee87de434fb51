# The replicas' lists grew with the square of the rotations

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** 450 rotations of the sealing key left 467 MiB in each credentials folder.

**Cause.** Each change lists the whole keyring, which kept every key for ever.

**Fix.** In part. Old revoked sealing keys are pruned, so rotating and revoking costs the same each time. Retired keys must stay, so rotating without revoking still grows as before.

**Cures that we weighed, and did not build.** Each changes what a restore and `recover` need to open the keyring, and a mistake there locks the operator out.

- One entry for each retired key. Each must be encrypted again whenever a reader leaves, and a late list could then leave entries that no coordinator opens.
- Listing only the keys that changed. `recover` would have to merge those offline, and a restore would run on the backup's keys until a coordinator had.
- Dropping old retired sealing keys. Their challenges would stop fetching verdicts, though nobody revoked them, and signing keys must stay anyway.

**Cost.** `keys list` shows only the last eight or so revoked sealing keys.

**Test.** `TestRevokedSealingKeysDoNotPileUp`. `lab/known/lists-grow-with-rotations.sh` shows what is left.
