# Small edits keep a long list of servers from being saved

**Found by** the tester of the clients (a model), on a cluster.

**How it shows.** A list of 40,000 was enrolled beside four edits a second. The command failed after 73 s. Alone it takes 8 s.

**Cause.** Every change to a tenant's servers depends on one entry. `UpdateFor` starts again at each conflict, and gives the loser no turn.

**Fix.** A long list that is overtaken takes the tenant's turn, in the catalog, and tries again. Every coordinator refuses other changes of those servers until it is done. A lock in the process would not have stopped edits at another coordinator.

**Cost.** Small edits and erasures get retry-later for that time, as they do while a list is being saved. If the coordinator dies, its turn runs out within two minutes.

**Test.** `TestSmallEditsOvertakeALongListOnlyOnce` and `TestTheTurnOfACoordinatorThatDiedRunsOut`.
