# A hold, or `--erasures-only`, kept an erased server's name after a restore

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a restore with every list, an erased server's name was back in `audit changes` and on the replicas' disks, if the name had got a hold since its erasure or the restore had `--erasures-only`.

**Cause.** The erasure was dropped as done if the subject had a hold. `--erasures-only` left out the server's removal, for which the erasure then waited for ever.

**Fix.** An erasure that is made again ignores holds, as the ledger does for its verdicts. It removes the server itself if that is still enrolled.

**Cost.** `--erasures-only` does not bring back a server that an intruder has both removed and erased. Enrol it again.

**Test.** `TestALaterHoldDoesNotBringAnErasedServerBack` in `internal/worker/removal`, and `TestAnErasureIsMadeAgainThoughItsServersRemovalIsNot` in `internal/worker/watch`.
