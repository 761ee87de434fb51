# A restore sets aside returned verdicts whose marks are lost too

**Open.** No fix is possible without a risk of two verdicts.

**Found by** the developer of the rollback fixes.

**How it shows.** One replica survives with the last returned verdicts, and has not heard that they are committed. Their coordinator's disk is gone. The restore lists them as set aside, and they are not in the audit log.

**Cause.** That disk is [just what it would be](../durable-witnesses.md#what-cannot-be-had) if the lost replicas had returned other verdicts for those challenges.

**Narrowed again.** From cluster version 5 a majority [notes each commit](../attested-commits.md) before its verdicts are returned. So a force of a sound majority loses none, and a restore loses them only if its survivor was not among those that noted it. The two tests below delete that note.

**Narrowed.** A backup with no leader now has the survivor commit what the archive's backup confirms, as a force does. Without `--archive`, `restore` and `recover` name the archive that the ledger records, and need `--accept-loss`.
A second developer (a model) checked the rest of the argument, and found no way round it when no archive and no mark has the verdict. A running coordinator already passes other nodes' marks on.

**A coordinator that was put back** has lost its last marks too, but passes for heard, so the restore does not name it. Nothing tells its folder from a current one after a power cut, when every coordinator has restarted. To name them all then would teach operators to give the flag unread. The restore still counts those verdicts and needs `--accept-loss`.

**Tests.** `TestTheArchiveConfirmsASurvivorsLastVerdict`. `lab/known/restore-without-marks.sh` and `TestKnownACoordinatorThatWasPutBackPassesForHeard` are expected to fail.
