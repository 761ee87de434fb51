# The key of a write's copy was changed as it was saved

**Found by** CI's step `race`. No release had it.

**How it showed.** Under the race detector, tests in which a replica needs the copy of its last write ended with no leader.

**Cause.** Pebble's `vfs.File` may change the bytes that it is given to write, and its files in memory do so under the detector. The key was used after it had been written, so it differed from the saved one.

**Fix.** `disklog.WriteFile` gives the file a copy, so none of its callers can meet this. A second developer (a model) read the other writes to such files, and found none whose bytes the product uses again. Files on a real disk change nothing.

**A key that cannot be read** keeps the replica out. It is not made anew unasked, since the note may have the only copy of the last write. The error named no way out, and now says to mend the disk or delete the file.

**Tests.** `TestWriteFileLeavesItsCallersBytesAlone` and `TestAKeyThatCannotBeReadIsKeptUntilItIsDeleted`.
