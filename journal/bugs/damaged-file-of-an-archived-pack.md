# A replica stuck on a damaged file, though the archive had a good copy

**Found by** an independent tester (a model) of stored history.

**How it showed.** A bit flipped in a pack that waited for the archive, and the peers archived theirs. The replica archived nothing more, and an erasure was never purged.

**Cause.** It tried to purge the file before it looked in the archive, and asked only its peers for a copy. They had deleted theirs.

**Fix.** It checks the archive's copy, and gives the file up for that.

**Test.** `TestADamagedFileGivesWayToTheArchivesCopy`.
