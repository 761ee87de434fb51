# A force lost a returned verdict whose last note was on a slow replica

**Found by** a reader (a model) of [attested commits](../attested-commits.md), and then shown in the simulation. It is inside the fault model: two of five disks are bad, and a third replica is slow.

**How it showed.** Three of five replicas note a commit, and its verdict is returned. The leader is lost with its coordinator, and one of the three returns on an old disk.
The third answers the command and its peers, but is slow to apply its log. The other three elect a fourth, which has the entry and no word of its commit. It set the verdict aside, though the operator had given up only the lost leader.

**Cause.** The argument was that one of the winner's voters has the note. One old disk breaks that overlap. The replica that still had the note told its peers only what it had applied.

**Fix.** Each replica's reply to the force's first step names the last entry that it knows to be committed, applied or not. The order carries all of those, and the winner keeps them. A replica that gives no such reply is named to the operator as given up.
The fields are JSON, which 0.8.0 ignores. It costs nothing outside a force.

**Also weighed.** The winner could wait for every replica of the force. That needs a new field in the replicas' answers, and one that died in mid-force would hold the rest up.
It would differ only if the leader that is given up as gone for good leads again between the two steps, and a disk is rolled back within those seconds.

**Test.** `TestAForceKeepsACommitThatOnlyAStalledReplicaHasNoted`. Its first version passed without the fix, since three survivors held the entry, which a force takes for a commit.

The first version of this fix read the last confirmed entry even if that was not yet written, which stops a replica. A new seed of the simulation found it (`TestAForceReadsNoEntryThatIsNotWritten`). The reply now names only what is on disk, as every noted commit is.
