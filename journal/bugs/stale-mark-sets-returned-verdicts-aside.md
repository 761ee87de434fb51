# One coordinator's old mark made a restore set aside returned verdicts

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), on a cluster, in [a fix for given-up verdicts](given-up-verdict-restored.md). No release had it.

**How it showed.** One coordinator was away while another returned 30 verdicts. The leader died, and the rest went on by a proof. They were then lost with the second coordinator. A restore from the old leader set aside verdicts that it had applied.

**Cause.** The restore took the latest mark that it had heard from before the proof as the end of all that was returned. That holds only if it has heard every coordinator.

**Fix.** Applied entries are set aside only if every coordinator has told marks that reach back to before the proof. Otherwise the restore names those that have not, and with `--without-coordinator` it keeps the entries.

**Cost.** With that option, a verdict that the proof did give up is signed, as it was before.

**Test.** `TestARestoreKeepsAppliedVerdictsUnlessEveryCoordinatorsMarksDisownThem`.
