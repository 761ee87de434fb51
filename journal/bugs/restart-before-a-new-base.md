# A restart of all replicas before a new backup has its base paused it for 30 s

**Found by** an independent tester (a model) of clients' records, on a cluster.

**How it showed.** All replicas restart just after `take-archive`. For 30 s no recovery has the new verdicts, and `status` passes. Each further restart begins that time again.

**Cause.** Early pieces count only beside a base of their series, and a ledger that may be a clone puts no base.

**Fix.** `take-archive` succeeds only once the leader has a whole backup under the new claim. From then on early pieces count, through any restart. `status` fails once the backup is 10 s behind, where it had waited 90 s.

**Cost.** The command takes a few seconds more, or as long as the packs that have waited need. After ten minutes it exits with 4.

**Left.** A restart of all replicas while the command still runs makes it wait 30 s longer, and nothing is backed up until it ends. A clone's base would outrank the running ledger's backup, so early bases would need names and rules of their own, as [early pieces](last-seconds-of-backup.md) have.

**Tests.** `TestTheArchiveIsTakenOnlyOnceItsNewBackupIsWhole` and `TestTheStatusSaysThatTheBackupIsLateThoughNoRequestFails`. `TestKnownTheBackupGoesOnAtOnceAfterARestartBeforeItsFirstBase` shows what is left.
