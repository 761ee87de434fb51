# An old note of commits dropped a returned verdict

**Found by** an independent tester (a model), on a cluster, in [a fix for stranded verdicts](k4-stranded-entry.md). No release had it.

**How it showed.** One follower lagged while a verdict was returned. After a power cut, the other follower's machine and the leader's credentials folder were put back, and the replicas started before the coordinators. The leader dropped the only copy of that verdict from its intact log. The ledger then stopped as rolled back.

**Cause.** The leader took a verdict that its note lacked for one that it had never committed. But a note can be old, so it can prove only that something did happen.

**Fix.** The note is gone, and so is the dropping. A leader keeps its log's tail again.

**Cures that were weighed, and not built.**

- Ignore the note if `ledger-progress`, in the same folder, is behind the log. A copy taken between an entry's write and its commit passes that check, and a busy leader nearly always has such an entry.
- Keep the note with the log. A copy of the whole machine from that moment fails in the same way.
- Drop nothing until every coordinator has told its marks. That is safer, but one coordinator's marks can be old too. The nodes then hold just what a stranded verdict leaves, so any rule that drops the one drops the other.

**Cost.** [The second verdict](k4-stranded-entry.md) and [the number used twice](number-used-twice.md) are open again. They take a rollback of every node but one. A save makes one sync fewer.

**Test.** `TestALeaderWhoseNotesArePutBackKeepsAReturnedVerdict`, with notes from before the save and from the middle of it.
