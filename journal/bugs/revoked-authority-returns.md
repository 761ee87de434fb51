# A revoked authority is trusted again after a restore (open)

**Found by** a reviewer (a model) of [late lists](../review-late-lists.md), by reading.

**How it shows.** A recovery goes back to before a rotation of the authority, and the list with the old one's revocation comes late. The authority stays in use, and `status` says so until the operator rotates it.

**Cause.** Every node then runs on that authority. To revoke it would lock the coordinators out of the replicas, and nothing could be changed afterwards.

**What was considered.** Nothing was built. Coordinators could rotate it by themselves, but that cuts off every client that trusts only the old one. Nor would it end a theft, since the thief could write the catalog meanwhile: that takes the whole runbook.

**Test.** `TestKnownARevokedAuthorityIsTrustedAfterARestore`.
