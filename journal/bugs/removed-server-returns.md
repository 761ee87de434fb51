# A removed and erased server was back after a restore

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A server was enrolled with no key before a backup, joined with a token, and was then removed and erased. After a restore with every list it was enrolled again,
`status` exited with 3 for good, and `audit erasure` said that the data was gone.

**Cause.** A removal listed a hash of the server's name and its key at that time. A join is on no list, so the backup's server had no key and did not match. The erasure then refused a server that was enrolled.
`audit erasure` looked only at the replicas' purge of the verdicts.

**Fix.** A removal also lists a hash of the name alone, which matches any key. An erasure is not purged while it waits to be made again, nor until the replicas have purged what that took away.
A new kind of catalog entry, `erasedagain`, holds that revision. Earlier releases ignore it.

**Cost.** 12 more bytes in the lists for each removed server, and two more reads for `audit erasure`. A removal that 0.5.0 listed has only the old hash, so that server still comes back unless [it was erased](erased-server-not-redone.md).

**Test.** `TestARemovalIsMadeAgainWhateverKeyTheServerHasBeenLeftWith` in `internal/worker/watch`, and `TestAnErasureIsNotPurgedUntilWhatARecoveryBroughtBackIs` in `internal/worker/removal`.
