# A coordinator that was put back made a restore set aside its returned verdicts

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** a developer (a model), by reading [an earlier fix](stale-mark-sets-returned-verdicts-aside.md). Another confirmed it in a test. No release had it.

**How it showed.** A coordinator returned verdicts, the leader died, and the rest went on by a proof. The coordinator then started on an old credentials folder. A restore from the old leader set aside verdicts that it had applied.

**Cause.** The old folder's marks reached back to before the proof, so they passed for all that the coordinator had returned by then.

**Fix.** Marks count for that only from the run that the survivor's log lists, or from a folder that has the proof's ticket. A ticket that follows any mark from after the leap is a later proof's, and does not count.

**Cost.** A coordinator that has restarted, after two proofs that the survivor missed, is named as unheard. With `--without-coordinator` the applied verdicts are kept.

**Test.** `TestARestoreKeepsAppliedVerdictsOfACoordinatorThatWasPutBack`.
