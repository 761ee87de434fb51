# A restart beside a dead replica stops the ledger if a coordinator is dead or restarts too

**Ended** in release 0.8.0, when [the proof was deleted](../committed-is-final.md). No restart depends on a coordinator. When most replicas stop at once, the rest wait for every voter, as `TestWhenMostReplicasStopTheLedgerWaitsForEveryVoter` shows. The rest describes release 0.7.0.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** In `coordinator-beside-the-other-replica` a coordinator's process restarted while the ledger was stopped. In `removed-coordinator-awaited` a dead coordinator was started then. Neither ledger resumed, though every disk was whole.

**Cause.** Only the process that the log lists can promise. In 0.6.0 those two cases had narrower causes, and other promises from disk counted.

**Open.** A new process on a whole disk cannot be told from [a copy](copied-zone-two-ledgers.md) or [an old disk](k2-power-cut-two-disks.md), nor a dead coordinator from [one that serves a later history](k9-replaced-history-resumes.md). `replica status` no longer names a coordinator whose start would not help. The way out is the absent replica, or a force, which keeps all that the coordinators' marks confirm. [A proof that binds](../binding-proof.md) has the options.

**Test.** `TestKnownARestartBesideADeadReplicaNeedsEveryCoordinatorsProcess` is expected to fail.
