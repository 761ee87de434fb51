# Small edits keep a long list of servers from being saved

**Found by** the tester of the clients (a model), on a cluster.

**How it shows.** A list of 40,000 was enrolled beside four edits a second. The command failed after 73 s. Alone it takes 8 s.

**Cause.** Every change to a tenant's servers depends on one entry. `UpdateFor` starts again at each conflict, and gives the loser no turn.

**Open.** No fix has been tried.

**Test.** `TestKnownSmallEditsStarveALongChange`, which is expected to fail.
