# A refused clone passed once a replica was added or emptied

**Found by** a second reader (a model) of the ledger's fixes.

**How it showed.** A clone from copied folders, with one of them emptied, took the archive over and purged it.

**Cause.** A folder with no `archive-place` made itself an original, and then vouched for its peers.

**Fix.** Such a folder counts as a copy until an original peer vouches for it, or its replica leads and finds the archive without a holder, or held in this very epoch. That also refuses folders of 0.4.0 once the archive has a holder.
Only the leader now draws that conclusion, since a follower passes through old epochs as it catches up.

**Test.** `TestACopyOfAFolderThatHasNotRunSinceDoesNotTakeTheArchiveOver`, and a cluster.
