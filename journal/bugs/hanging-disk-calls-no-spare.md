# A replica whose disk hung called no spare

**Found by** the developer (a model) of the fix for [dead disks](spare-ignores-dead-disk.md), by reading.

**How it showed.** The replica acknowledged nothing, and still answered that it was well. `status` said that it was cut off from the leader, and no spare came.

**Cause.** Only an error counted as a disk's failure. A replica that merely falls behind calls no spare, since the fault may be the leader's.

**Fix.** A replica whose write has taken 30 s says that its disk hangs, and that it takes no part. A spare is called five minutes later.

**Test.** `TestAReplicaWhoseDiskHangsSaysThatItTakesNoPart`.
