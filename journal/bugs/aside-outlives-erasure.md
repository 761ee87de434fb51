# An erased subject stayed in files that a replica moved aside

**Found by** an independent reviewer (a model) of the ledger's fixes.

**How it showed.** A replica moved damaged files to `damaged-*.aside`, and the ledger was forced before it had caught up. A later erasure said that the data was gone, while that folder had it. So could `log/*.aside`, in a backup too.

**Cause.** Those files were kept on purpose, as the last trace of what a force gave up, and no purge looked at them.

**Fix.** A purge deletes them, and waits until the replica has caught up. Keeping the purge pending until an operator deletes them was the other choice. But no command can read them, their loss has been accepted, and the erasure would miss its hour.

**Cost.** Whoever wants to salvage them by hand must copy them before the force. At first [even an old erasure deleted them](aside-deleted-for-old-erasure.md). A purge now [keeps their sound verdicts](aside-deleted-for-later-removal.md).

**Test.** `TestFilesThatWereMovedAsideStayUntilAPurge`.
