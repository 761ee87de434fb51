# The replicas' lists grew with the square of the rotations

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** 450 rotations of the sealing key left 467 MiB in each credentials folder.

**Cause.** Each step of a rotation listed the whole keyring, which keeps every retired key.

**Fix.** Putting a sealing or signing key to use lists that key alone, with the id of the one that it retires. Staging one lists nothing. After a recovery the coordinators
make each rotation again if the retired key is still the one in use, and `recover` does so offline. Every other change lists the whole keyring as before, so the
readers of a listed key are always those of the keyring before it. Old revoked sealing keys are pruned.

On a cluster, three rounds of five rotations added 20,778 bytes each. `restore` and `recover` of a backup from before them all kept every key.

**Cures that we did not build.** One entry for each retired key would hide those keys from a coordinator of 0.5.0. Dropping old retired sealing keys would end challenges that nobody revoked.

**Cost.** The lists have a new kind of change, `keyrotation`. A coordinator of 0.5.0 leaves it undone, and `status` says so. After a restore, coordinators use the backup's keys
until they have made the rotations again. A key that was only staged is lost. A revocation, or a change of the authority or the coordinators, still lists every key.
`keys list` shows only the last eight or so revoked sealing keys.

**Tests.** `TestEachRotationAddsAsMuchToTheLists`, `TestARecoveryKeepsEveryRotation`, `TestALateListUndoesNoRotationSinceTheRecovery` and `TestRevokedSealingKeysDoNotPileUp`.
