# A restore lost a verdict though the survivor had every one

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A follower died just after the last verdict, and a read then added an entry. A restore from that follower set the verdict aside, with the coordinators running.

**Cause.** A coordinator kept only its latest mark, and a mark past the log's end confirmed nothing.

**Fix.** It keeps its first and last mark of each term. If the log has the first, the last proves all that the log has of that term.

**Cost.** None.

**Test.** `TestARestoreKeepsTheLastVerdictOfASurvivorThatIsBehind`.
