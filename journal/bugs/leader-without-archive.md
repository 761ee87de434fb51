# A leader with no archive, or the wrong one, answered for the backup

**Found by** an independent tester (a model), on a cluster.

**How it showed.** One replica lacked `--archive`, and took the lead. `status` passed, the age was 0, and a revocation and an erasure succeeded. A recovery had none of them, nor any later verdict.

**Cause.** Each replica went by its own flag.

**Fix.** The leader records the archive in the catalog. A replica with none fails `status`, and as the leader it reports a late backup and confirms no purge or revocation. Another address counts as the same archive only if its holder has come as far as the record says, so aliases and moves work, and a typo or the bucket that was left behind does not. Earlier releases ignore the entry, so it needs no cluster version.

**Cost.** Changing to an empty bucket needs `take-archive`, and giving an archive up needs `replica drop-archive`. While an archive is being added or moved, the replicas that have yet to restart fail `status`.

**Test.** `TestALeaderThatLacksTheLedgersArchiveDoesNotAnswerForIt` and `TestAnArchiveCanBeMovedReplacedAndDropped`.
