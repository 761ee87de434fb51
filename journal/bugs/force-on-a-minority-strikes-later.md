# A force on one replica set a verdict aside at a later power cut

**Found by** two independent testers (models) of the core ledger, on three replicas and on five.

**How it showed.** `replica force` exited with 0 while only one replica ran. That one was switched off, and the others came back and served. After a power cut, with every disk whole, the last returned verdict got `verdict_set_aside`.

**Cause.** The force counted a recovery's answers, which never age. Its term was on disk at once, had no end, and spread when the replicas next met. From then on they ignored coordinators' marks, since only the command had ever asked about those.

**Fix.** The guards are now in the replica.

- A force asks the peers with a fresh nonce, and counts only those that the command reaches too.
- The term permits no loss. The operator's order does, and that lives in memory for 10 s, for one history and for logs no longer than it saw.
- The winner of the election hears every coordinator after its win, before it sets a verdict aside. A mark that comes under a forced term commits nothing, but the winner keeps that entry.
- A starting replica takes a forced term back if a majority with whole logs never had it. One that still runs recovers again when its order lapses, or when it hears the old history's leader.
- The command succeeds only once there is a leader.

**Considered.** Fresh answers alone leave the same loss to a replica that dies between its answer and the election. Dropping the forced term at every start is unsound: a voter could forget that it had elected somebody.

**Cost.** A force takes up to about half a second longer. All surviving replicas must run this release, since the request is a new one. A replica that is paused within a force, and wakes during an election, can still begin its history. That loses nothing, but needs `take-archive`, and waits for every coordinator or a second force.

**Tests.** `TestAForceCountsOnlyFreshAnswers`, `TestAnOrderIsVoidOnceTheLogsHaveMovedOn`, `TestAForceThatReachedOnlyAMinorityIsDropped`, `TestAForcesTermAloneSetsNoVerdictAside`, and the seeded `TestRandomForcesLoseNothingThatWasReturned`. `TestWithoutTheWinnersCheckAForceLosesAVerdict` shows that the simulation finds the loss.
