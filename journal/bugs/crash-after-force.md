# A crash just after a force set returned verdicts aside

**Found by** an independent tester (a model) of the core, under random faults: one verdict in 23 rounds of forcing. Its script then showed it 4 times of 4.

**How it showed.** A survivor had applied the last verdict on a running coordinator's word. It was killed after a force had raised its term, and before the election. After a second force the verdict was `not_found`.

**Cause.** The log records a commit only with the next entry, and there was none. The forced term was on disk, and from then on the replica takes no mark.

**Fix.** A replica that starts in a forced term commits what its note says that it had applied. That position is now noted before the term is written. The first form of the fix lacked this, and the simulation crashed it between the two.

**Considered.** Committing the noted position at every start. That would shut out more replicas that return after a force, and this bug does not need it.

**Test.** `TestACrashJustAfterAForceForgetsNoMark`. The tester's script holds.
