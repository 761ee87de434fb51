# The outside check filled the disk that it ran on

**Found by** CI, where the last eight scenarios failed together, with clusters that answered nothing.

**Cause.** Every scenario kept its replicas' disks, of 300 MB to 1 GB each. The first twenty used 12 GB, and that machine had 13 GB free before the run began.
The run's log was cut, so this is inferred. Run again with room, seven of the eight passed, and `verifiers` confirmed nobody for 10 s under a load average of 200.

**Fix.** A scenario that passes deletes those disks, and keeps its logs and record.
