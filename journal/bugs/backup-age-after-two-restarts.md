# The backup's age grew after two restarts, though the backup kept up

**Found by** an independent tester (a model) of the ledger at a high rate.

**How it showed.** All replicas lost power twice within 30 s, and an erasure had the log packed in between. `regioncheck_ledger_backup_age_seconds` then grew until `status` failed, while `backup fetch` was about 2 s behind.

**Cause.** After a restart of all, the leader ships early pieces, which link to those of the restart before. A recovery follows the links. The writer counted only its own pieces, and so saw a gap where the log had been packed.

**Fix.** The writer's reach counts the pieces that it links to, which it finds with the recovery's own code. What it ships is as before.

**Cost.** None.

**Tests.** `TestTheBackupsAgeCountsTheEarlyPiecesOfEarlierRestarts` and `lab/repro/core/backup-age-after-two-restarts.sh`.
