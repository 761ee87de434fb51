# take-archive after a rollback undid erasures

**Found by** an independent tester (a model), on a cluster.

**How it showed.** Erased verdicts were served, a revoked API key worked and a hold was gone, while `status` passed.

**Cause.** The list was read only in a new history. A new series also deleted earlier objects by their names, unread.

**Fix.** The leader surveys the list in each epoch and before each series, and deletes only what adds nothing. It takes the rest on a ruling that `take-archive` signs. The command [asks whether a clone wrote it](clone-took-the-archive.md).

**Cost.** A new epoch and a new leader read the list once.

**What is left.** Of a change, only holds and what ends a right are taken. The command names the changes.

**Test.** `TestARolledBackLedgerThatTakesTheArchiveKeepsItsErasuresAndRevocations`, `TestTheListStopsARollbackThatTheBackupHasMissed` and `TestAClonesListErasesNothingOfTheLedgers`.
