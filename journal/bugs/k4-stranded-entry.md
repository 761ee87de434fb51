# A stranded entry gives a second verdict after a rollback that nobody notices

**Found by** its author, by reading, and shown on a cluster by an independent tester (a model).

**How it showed.** A leader was cut off with a verdict in its log. The others returned another for that challenge, and were then put back with every coordinator and verifier. The stranded one was signed.

**Cause.** The ledger keeps the best log's tail.

**Open.** Dropping a tail that no mark confirms was considered. But the nodes hold just the same if that verdict was committed and returned, and one follower and its coordinator were put back. Dropping it would lose a returned verdict to two old disks, to guard against a fault that needs all. Stopping instead would need an operator after most power cuts under load.

**An attempt that was undone.** A second developer (a model) had the leader sync each commit of verdicts to a note, `ledger-commits`, before it applied them or told a follower to. After a possible rollback it dropped the verdicts that it had not noted and that no other voter had.
That cured the case with three replicas, for one more sync in each save. It did not cure it with five, where a follower can be cut off with the leader. The note needed its own file and writer: in `ledger-progress` it waited behind the log's next write.
It was undone before any release, because [an old note dropped a returned verdict](old-note-drops-a-returned-verdict.md).

Marks on most verifiers, or a lease from them, would not help: the verifiers are put back too.

With an archive in reach, [the backup stops such a ledger](rollback-of-every-node.md) if it has any of the lost verdicts.

**Test.** `TestKnownAStrandedVerdictOutlivesARollbackThatNobodyNotices` is expected to fail.
