# Some losses of most disks were not counted

**Found by** a reading of the journal, which admitted them. They were reproduced in the simulation only.

**How it showed.** The ledger went on from a replica that was behind, if one of the others was emptied and one rolled back, or one restarted half caught up while another was emptied.
A last write that was lost after its sync looked like an older disk, and did the same.

**Cause.** A replica counted as lost only while its log was empty at its start.

**Fix.** It counts as lost while its log is behind [its note](../durable-witnesses.md), and the note says that it was emptied until it has caught up.
A whole machine from the time when it was the only voter still leads alone, but serves nobody once a coordinator or a verifier shows a later mark.

**Cost.** A ledger of one replica now stops when its log is short, and needs a restore.

**Tests.** `TestAnEmptyAndAnOldDiskAreALostMajority`, `TestAHalfCopiedLogStillCountsAsLost` and `TestRandomRollbacks`.
