# A force applies the erasures of a copy that took the archive

**Open.** No fix was tried in code, for lack of time to test one.

**Found by** an independent tester (a model), on a cluster.

**How it shows.** Against the manual, a rehearsal takes the archive, and then erases a subject. The real ledger is forced before it has [disowned that copy](clone-took-the-archive.md).
It applies the erasure unasked, and `take-archive --accept-loss --from-clone` succeeds too late. By reading, a restore and a recovery do the same.

**Cause.** A new history takes the erasures of every history's list in `readArchivedList`, before it serves. Nothing there tells a rehearsal from an abandoned recovery, whose erasures must hold.

**A cure on paper.** Wait for `--from-rollback` or `--from-clone` if a history that the ledger does not come from has erased anything. But a restore of an old backup has such lists in plain use,
and would then serve nobody until `take-archive`, which a rehearsal must not run. To skip those lists instead would undo true erasures.

**Test.** `TestKnownAForceAppliesNoErasureOfACopyThatTookTheArchive` is expected to fail.
