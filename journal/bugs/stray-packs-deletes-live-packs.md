# `stray-packs --delete` deleted a pack of the live ledger

**Found by** an independent tester (a model) of the operator's tools, in 0.8.0.

**How it showed.** After a rollback and `take-archive`, the operator deleted the stray packs while checks went on. The command exited with 0, and audit reads then got 503 at a pack that no replica had.

**Cause.** The unpacked end of the log makes the same packs as it did in the log that was given up, and a replica gives up its file for an object that it finds in the archive.
The command waited for that only if a replica's last pack was of another history. A rollback or a clone keeps the history.

**Fix.** It waits until every replica has packed past the mark of [the taker](take-archive-lets-the-clone-in.md), since the two logs parted before that.
If the turn has no taker, it waits until they have packed into the present epoch. The epoch alone would not do, since a ledger that keeps running can take the archive back from a clone.

**Cost.** After any `take-archive`, `--delete` exits with 4 until the window has passed or an erasure has been purged. It also does while the leader runs 0.8.0, which names no epoch.

**Tests.** `TestNoStrayIsDeletedThatARolledBackLedgerMayMakeAgain`, and `lab/repro/operating/stray-packs-deletes-live-packs.sh`.
