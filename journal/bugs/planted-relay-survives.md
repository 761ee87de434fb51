# A planted bug in relaying survived once

**Found by** `lab/planted`, on a crowded machine.

**How it showed.** With no relaying through a second follower, `TestClientSavesThroughAFollowerThatCannotHearTheLeader` passed.

**Cause.** By reading: the test cuts one follower from the replica that leads at its start. If the lead moves within the 30 s that a save may take, that follower hears the new leader.

**Fix.** `TestAFollowerWithNoLeaderPassesRequestsToOneThatHearsIt` tests the choice itself, and the planted bug is held to that. The test on a cluster is unchanged.
