# The search for an erased server could stop a tenant's feed

**Found by** a second reader (a model) of [the fix that tells a removal to the last customer](removal-goes-to-former-customer.md), by reading and in the package's rig. No release had it.

**How it showed.** A flagged server was removed and erased before the feed told of that. With a ledger that could not deliver the older edits in time, no alert was told any more.

**Cause.** An erased server has no name, so the search read two hours of edits, or after a restart all since the feed's last change. It came before every change of a census, and each try began again.

**Fix.** Removals are searched for and told after all else. The search for a server ends at an erased version of the enrolment that was last told.

**Cost.** A census with removals and other changes writes one more page. If an erased server was given another key or position long after its last change, the search is still long. It then delays only removals, and each census by its time limit.

**Test.** `TestTheSearchForAnErasedServerHoldsUpNoAlert`.
