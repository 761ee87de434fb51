# The newer disks are back after a rollback, and are taken for old ones

**Found by** a tester (a model), with [random faults on real processes](../testers-scripts-0.8.0.md#random-faults). **Open.** Nothing is lost. It has no test in the project yet.

**How it shows.** There are three replicas, and one coordinator runs throughout.

1. l3 is cut off, and the machines of l1 and l2 are copied. Those two go on saving under load.
2. All three are killed. l1 and l2 start from the copies, with their credentials, and l3 on its own disk. The coordinator refuses that ledger, as it should.
3. l2 loses power and starts again. The rolled-back ledger suspends and reinstates it.
4. All stop, and l1 and l2 get their newer disks and credentials back. l3 is shut out, and starts on an empty folder, as the runbook says.

All three then say that "a majority of the replicas have empty or old data folders". A restart of every replica and coordinator does not end that, and `replica force` says that no replica is waiting.
A restore from l1 ended it in both of two tries, and the log then had every verdict that had been returned.

It happened in five runs of five with one seed. That seed passed on 0.7.0, in one run, so it may be new. Six rollbacks with another seed passed on each release.

**Cause,** not traced. l1 and l2 open their newer folders with one entry fewer applied than the coordinator's high-water mark, as 468 and 469, and at once log that the ledger "has been rolled back".
They do hold that entry, since `replica status` counts its verdict. They were killed before they had noted that it was committed. So the mark may be compared with what is known to be committed, while no leader can be elected to commit the rest.
