# An erased subject stays in files that a replica moved aside

**Found by** an independent reviewer (a model) of the ledger's fixes. **Open.**

**How it shows.** A replica moves damaged files to `damaged-*.aside`, and the ledger is forced before it has caught up. A later erasure says that the data is gone, while that folder has it.

**Cause.** `DropAside` keeps the folders of other histories on purpose, and nothing reports them.

**Test.** `lab/known/aside-outlives-erasure.sh` is expected to fail.
