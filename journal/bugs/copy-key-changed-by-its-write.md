# The key of a write's copy was changed as it was saved

**Found by** CI's step `race`. No release had it.

**How it showed.** Under the race detector, tests in which a replica needs the copy of its last write ended with no leader.

**Cause.** Pebble's `vfs.File` may change the bytes that it is given to write, and its files in memory do so under the detector. The key was used after it had been written, so it differed from the saved one.

**Fix.** The file is given a copy of the key.

**Test.** `TestADataFolderThatLacksOnlyTheLastWriteGetsItBack`, under the detector.
