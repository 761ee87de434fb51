# A rollback of every node was served, though the archive had the lost verdicts

**Found by** the developer of the rollback fixes.

**How it showed.** Every disk of every node was put back. The cluster served, and the verdicts since then were gone. Their challenges expired, and [their numbers were not used again](../jumping-numbers.md).

**Cause.** No node had any evidence left. The leader did see that the archive's backup had more, but only left the archive alone.

**Fix.** Any such rollback begins an epoch. In each epoch the leader now compares its log with the backup's signed objects before it serves. If they have verdicts or changes that it lacks, it records that in the ledger,
and coordinators are refused until a restore or `take-archive --accept-loss`. A clone of a ledger that has gone on is stopped the same way.

**Cost.** A new epoch waits for a listing of the bucket, for at most 3 s, and writes one more entry. To wait longer would let an outage of the bucket stop every restart, so that epoch then goes unjudged.
A clone that has run with a key that can write stops the real ledger at its next start, even if it returned nothing. `take-archive --accept-loss` ends that with no loss.

**Wrong guess.** The first fix went on comparing, and stopped the ledger late. A tester (a model) followed its advice, and lost 500 verdicts to save 5. It also stopped a ledger that release 0.6.0 had long served. An epoch that may have served is no longer judged.

**Open** where there is no archive, for verdicts that the backup had yet to get, and while the archive is out of reach. In the first two, [the same state once had to serve](../durable-witnesses.md#what-cannot-be-had), so no fix is possible. Only a tenant's kept verdict shows the loss, with `verify --kept`.

**Tests.** `TestTheBackupStopsALedgerWhoseEveryNodeIsRolledBack`, and two beside it for an archive that fails and for a rollback that loses nothing. `lab/known/rollback-of-every-node.sh` has no archive, and is expected to fail.
