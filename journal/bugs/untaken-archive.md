# Erasures and revocations succeeded without the bucket until `take-archive`

**Found by** a reviewer (a model), by reading.

**How it showed.** Between a restore or a force and `take-archive`, they were answered though a loss of every replica would undo them.

**Cause.** Such a ledger was excused, since it may be a rehearsal.

**Fix.** The excuse is gone: they take effect, and get retry-later.

**Cost.** A rehearsal's always get retry-later. Nothing is backed up until `take-archive`, as before, and the alert says so.

**Test.** `TestARestoredLedgerDoesNotSayThatAnErasureIsInAnArchiveThatItHasNotTaken`.
