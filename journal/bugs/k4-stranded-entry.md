# A stranded entry gives a second verdict after a rollback that nobody notices

**Found by** its author, by reading, and shown on a cluster by an independent tester (a model).

**How it showed.** A leader was cut off with a verdict in its log. The others returned another for that challenge, and were then put back with every coordinator and verifier. The stranded one was signed.

**Cause.** The ledger keeps the best log's tail.

**Open.** Dropping a tail that no mark confirms was considered. But the nodes hold just the same if that verdict was committed and returned, and one follower and its coordinator were put back. Dropping it would lose a returned verdict to two old disks, to guard against a fault that needs all. Stopping instead would need an operator after most power cuts under load.

With an archive in reach, [the backup stops such a ledger](rollback-of-every-node.md) if it has any of the lost verdicts.

**Test.** `TestKnownAStrandedVerdictOutlivesARollbackThatNobodyNotices` is expected to fail.
