# A rollback of every node was served, though the archive had the lost verdicts

**Found by** the developer of the rollback fixes.

**How it showed.** Every disk of every node was put back. The cluster served, and the verdicts since then were gone. Their challenges expired, and [their numbers were not used again](../jumping-numbers.md).

**Cause.** No node had any evidence left. The leader did see that the archive's backup had more, but only left the archive alone.

**Fix.** Any such rollback begins an epoch. In each epoch the leader now compares its log with the backup's signed objects before it serves. If they have verdicts or changes that it lacks, it records that in the ledger,
and coordinators are refused until a restore or `take-archive --accept-loss`. A clone of a ledger that has gone on is stopped the same way.

**Cost.** A new epoch waits for a listing of the bucket, and writes one more entry. So a restart of most replicas during an outage of the bucket serves nobody, unless they are started without `--archive`.
At first an archive that took over 3 s was passed over, and so was the first epoch on disks of 0.6.0. Both served a rollback.

**Wrong guess.** The first fix went on comparing, and stopped the ledger late. A tester (a model) followed its advice, and lost 500 verdicts to save 5. It also stopped a ledger that release 0.6.0 had long served. An epoch that may have served is no longer judged.

**Open** where there is no archive, and for verdicts that the backup had yet to get. There [the same state once had to serve](../durable-witnesses.md#what-cannot-be-had), so no fix is possible. Only a tenant's kept verdict shows the loss, with `verify --kept`.

**Tests.** `TestTheBackupStopsALedgerWhoseEveryNodeIsRolledBack`, and two beside it for an archive that fails and for a rollback that loses nothing. `lab/known/rollback-of-every-node.sh` has no archive, and is expected to fail.
