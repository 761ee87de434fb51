# A full disk spoilt a verdict's only line in the feed's file

**Found by** the tester of the libraries (a model), on a cluster.

**How it showed.** The next run's first line was glued to a torn one.

**Cause.** A write that failed left what it had written.

**Fix.** The file is cut back after a failed write. After a crash, the next run begins a new line, and cuts nothing that it did not write.

**Cost.** A crash's torn line stays in the file. It is found only where `/dev/stdout` can be opened for reading, as on Linux.

**Test.** `TestARegulatorFollowsItsOwnRegionAndNoOther`.
