# Coordinators refused a ledger that was restored on a clock behind the last history's

**Found by** the developer of [histories](../histories.md) (a model), by reading. The manual named it as a limit.

**How it showed.** After a force on a clock that was ahead, a restore of an earlier backup served nobody until the clock had passed that time.

**Cause.** The new history went past the clock and the backup's history, but not past one that came after the backup.

**Fix.** It also goes past the histories in the replica's `ledger-view` and `ledger-progress`, and that of a mark in `ledger-lacks`, for which a coordinator refused an earlier restore.

**With right clocks too.** The seeded simulation showed that a force in the same millisecond as another drew a history up to a second ahead, which a later restore did not replace. The simulation's clock was at first moved to hide that. That change is undone, and the random step is now no longer than the clock is behind.

**Wrong guess.** To go past the history in the names of the archive's objects too. Those are not signed, so a stray one could use up every history.

**What is left.** If nothing that a restore reads has that history, coordinators refuse the result, and it takes a second restore.

**Tests.** Those in `restore_clock_test.go`, and seed 1 of `TestRandomOperations`.

`TestKnownARestoreOnAClockThatIsBehindIsRefusedIfNoNoteIsLeft` shows what is left, and is expected to fail.
