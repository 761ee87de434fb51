# `status` passed while no revocation could be answered

**Found by** a tester of an ordinary year, a model, on real processes.

**How it showed.** With the disks of all replicas' credentials full, a revocation got "the result is unknown", the lead moved every few seconds, and `status` exited with 0.

**Cause.** A leader notes each erasure and revocation beside its credentials before it answers. That chore's failure was only logged.

**Fix.** A replica reports the failure as it checks in, as a verifier does for its marks. The chore fails only once there is something to write, so it also reports a disk with under 256 KiB free.

**Test.** `TestStatusNamesAReplicaThatCannotNoteChanges`, `TestAFullCredentialsDiskIsToldOfBeforeAChangeFails`.
