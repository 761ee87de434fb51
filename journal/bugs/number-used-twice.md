# A stranded verdict gets a number that a lost one had

**Found by** an independent tester (a model), on a cluster.

**How it showed.** As [with a second verdict](k4-stranded-entry.md), but the others gave the stranded verdict's number to another challenge.

**Cause.** Numbers jump only after the old tail is applied.

**Fix.** The leader [drops that tail](k4-stranded-entry.md), which says what it costs and what is left. Numbers jump no more often than before.

**Wrong guesses.** To number the tail after the jump would sign a returned verdict again with another number. A jump at every election cures it, but the manual promises none at a failover. A jump only after a possible rollback is too late, since the number's first use follows an ordinary failover.

**Test.** `TestALeadersStrandedVerdictDoesNotOutliveARollback`.
