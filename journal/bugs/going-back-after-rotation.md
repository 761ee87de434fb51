# After a key's rotation, the way back to 0.4.0 never gets healthy

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** A shared key is rotated after the upgrade, and the operator goes back as the guide says. Checks work, but `status` exits with 3 until the cluster is upgraded again.
The rotation is lost, like other changes since the backup, so the signing key that it brought is no longer published.

**Cause.** It is a cost of [listing only a rotation's new key](lists-grow-with-rotations.md). 0.4.0 has no code for that entry, as for [an erased server](going-back-erased-server.md).

**Why it stays.** 0.4.0 reads only the whole keyring, and listing that at each rotation is what made the lists grow to 467 MiB.

**Closed** in 0.6.0, which neither runs beside 0.4.0 nor goes back to it. [From 0.5.1 on](../cluster-version.md), going back is a rolling restart.
