# A clone of a ledger that had not run since the copy erased in the real archive

**Found by** the developer of the backup fixes.

**How it showed.** The cluster is stopped and copied. The copy starts, waits 30 s, takes the archive over, and an erasure in it rewrites the only copy.

**Cause.** The archive's holder had not moved on, so the clone looked like a restart.

**Fix.** A data folder has a file that holds its own inode number, which `cp`, `rsync` and `tar` cannot keep. A leader whose folder is a copy takes the archive over from no earlier epoch. The folder becomes the original once it shares a later entry with the holder, so moving one replica at a time needs no command.

An image of a disk keeps its inodes. Take two runs: in one the operator moves the images to new machines for good, in the other they are a clone and the old machines start tomorrow. Until tomorrow every node reads the same bytes, so any rule acts alike in both. So it asks an operator. A leader that takes the archive over from an earlier epoch writes into the holder the catalog's revision at the restart. No later erasure or expiry reaches the archive's packs until `take-archive`, and no further restart clears that. The backup and the list of erasures go on with no command. Host names and machine ids were rejected: containers change them at each start, and images keep them.

Nor can a clone from folders of 0.4.0 be told from an upgrade while the archive has no holder, since that release noted nothing about its place. Both used to take the archive.
Now neither does until `take-archive`. That happens once, so the operator can be asked.

**Cost.** After all replicas are stopped and their folders copied elsewhere, the operator runs `take-archive`, as `status` says. So too at the first erasure or expiry after any restart of all replicas, or after their clocks were put back. Until then that erasure is in force and not purged.

**Wrong guesses.** That new packs could wait too. A tester (a model) showed that the backup then ended: an erasure packs entries that were not yet shipped, and those come only with a base, which needs its packs. New packs now go up, as `TestAnErasureThatWaitsForTheOperatorDoesNotEndTheBackup` shows.

**What is left.** A clone that can write still replaces the archive's backup, and adds its erasures to the archive's list. The real ledger writes its backup again after `take-archive`. A restore could apply those erasures, since they cannot be told from ones that the real ledger lost in a rollback.

`take-archive --from-clone` discards them. `TestKnownACloneOfAStoppedLedgerDoesNotReplaceItsBackup` shows the rest.

**Packs.** The clone could be the first to archive a pack, with its own erasures applied, and the real ledger gave up its file for that copy. It now accepts no copy with a redaction that its own removals do not cover, as `TestAPackThatACloneArchivedRedactedReplacesNoWholeFile` shows.

**Tests.** `TestACopyOfAFolderThatHasNotRunSinceDoesNotTakeTheArchiveOver`, `TestAFolderOfAReleaseThatWroteNoHolderDoesNotTakeTheArchiveOver` and, for images, `TestALedgerThatMayBeACloneOfAStoppedOneErasesNothingInTheArchive`.
