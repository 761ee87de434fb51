# A restart of all replicas before a new backup has its base pauses it for 30 s (open)

**Found by** an independent tester (a model) of clients' records, on a cluster.

**How it shows.** All replicas restart just after `take-archive`. For 30 s no recovery has the new verdicts, and `status` passes. Each further restart begins that time again.

**Cause.** Early pieces count only beside a base of their series, and a ledger that may be a clone puts no base.

**Why it stays.** No fix was tried. A clone's base would outrank the running ledger's backup, so early bases would need names and rules of their own, as [early pieces](last-seconds-of-backup.md) have.

**Test.** `TestKnownTheBackupGoesOnAtOnceAfterARestartBeforeItsFirstBase`.
