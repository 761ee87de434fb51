# A clone of a ledger that had not run since the copy erased in the real archive

**Found by** the developer of the backup fixes. **Fixed for copies of files, and for folders of 0.4.0. Open for images of disks, which cannot be told from the original.**

**How it showed.** The cluster is stopped and copied. The copy starts, waits 30 s, takes the archive over, and an erasure in it rewrites the only copy.

**Cause.** The archive's holder had not moved on, so the clone looked like a restart.

**Fix.** A data folder has a file that holds its own inode number, which `cp`, `rsync` and `tar` cannot keep. A leader whose folder is a copy takes the archive over from no earlier epoch. The folder becomes the original once it shares a later entry with the holder, so moving one replica at a time needs no command.

An image of a disk keeps its inodes. Take two runs: in one the operator moves the images to new machines for good, in the other they are a clone and the old machines start tomorrow. Until tomorrow every node reads the same bytes, so any rule acts alike in both. It could only ask an operator after every restart of all replicas, and then no erasure would be purged after a power cut. Host names and machine ids were rejected: containers change them at each start, and images keep them.

Nor can a clone from folders of 0.4.0 be told from an upgrade while the archive has no holder, since that release noted nothing about its place. Both used to take the archive.
Now neither does until `take-archive`. That happens once, so the operator can be asked.

**Cost.** After all replicas are stopped and their folders copied elsewhere, the operator runs `take-archive`, as `status` says.

**Test.** `TestACopyOfAFolderThatHasNotRunSinceDoesNotTakeTheArchiveOver` and `TestAFolderOfAReleaseThatWroteNoHolderDoesNotTakeTheArchiveOver`. For images, `lab/known/clone-of-stopped-ledger.sh` is expected to fail.
