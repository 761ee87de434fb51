# Coordinators refused a ledger that was restored on a clock behind the last history's

**Found by** the developer of [histories](../histories.md) (a model), by reading. The manual named it as a limit.

**How it showed.** After a force on a clock that was ahead, a restore of an earlier backup served nobody until the clock had passed that time.

**Cause.** The new history went past the clock and the backup's history, but not past one that came after the backup.

**Fix.** It also goes past the history in the replica's `ledger-view`.

**What is left.** A replica that never saw that history cannot know of it. Restore on one that did.

**Test.** `TestARestoreReplacesAForceOnAClockThatWasAhead`.
