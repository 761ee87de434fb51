# The leader was safe to stop while its followers could not reach each other

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** Without it, no verdict was saved.

**Cause.** Only the leader's view was asked for.

**Fix.** Each follower says whom it has not heard for three seconds. `status` names them, and a stop is safe only if some replica that is left hears a majority.

**Cost.** None.

**Test.** `TestTheLeaderIsNotSafeToStopWhileItsFollowersAreApart` and `TestAFollowerThatIsCutOffFromAQuietLedgerHasAProblem`.
