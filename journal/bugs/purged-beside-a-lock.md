# "Purged" was said while a locked late upload held the subject

**Found by** a reader (a model). No release had it.

**How it showed.** One tenant's pack is locked, so passes finish only for the others. Another tenant's first put then lands late, and becomes a locked earlier version. That tenant's erasure was `purged`.

**Cause.** The last listing left every lock to the passes while one was unfinished. But a pass does not look again at a pack that it has seen clean.

**Fix.** The listing names the tenants that its own locks hold up, and the ledger records that. It is made again once a pass gets further, or after the rest that a pass takes.
So a locked late upload no longer holds up the other tenants either, unless it is of a pack that the ledger does not name.

**Cost.** While a lock lasts, the leader lists the packs again, for at most a thousandth of its time or once an hour.

**Tests.** `TestALockedFirstPutHoldsUpItsTenantThoughAPassWaitsForAnotherLock` and `TestTheLastListingIsMadeAgainOnceALockHasEnded`.
