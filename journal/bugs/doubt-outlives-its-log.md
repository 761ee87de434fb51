# A survivor's doubt made a restore set aside all later verdicts

**Found by** a developer (a model), by reading [an earlier fix](given-up-verdict-restored.md), and by an independent tester (a model) on a cluster. No release had it.

**How it showed.** A backup's folder had verdicts from after a proof. It was also brought up to date, before or afterwards, from the old leader that had missed the proof. A restore set aside every verdict since that proof.

**Cause.** The manifest's `doubted_after` is about the end of one survivor's log. It was written into a backup that went past that end, and stayed when the backup grew without a leader.

**Fix.** A backup whose terms leap after the doubted index takes no doubt, and one that grows past such a leap drops the doubt that it had.

**Wrong guess.** The first fix went by length. A tester (a model) showed that a folder can be ahead of a restarted survivor with just the verdicts that were given up, which were then signed.

**The longest log was not the best.** That tester also ran a survivor that had missed the proof beside one that had followed it. `backup` read the first, whose log was longer, and lacked returned verdicts. It now leaves the first out. That needs a running coordinator, whose marks raise the doubt.

**Cost.** None.

**Tests.** `TestABackupThatGoesPastAProofDoubtsNothing`, `TestABackupThatIsAheadInItsSurvivorsOwnTermTakesItsDoubt` and `TestASurvivorThatMissedAProofIsNotReadBesideOneThatFollowedIt`.

**Open,** with no test, and no fix tried for lack of time. That tester showed two more cases on a cluster.

- A folder has entries that a proof gave up, and is longer than the log of a survivor that followed the proof. `backup` compares no entry and adds nothing. A restore then signs the given-up verdicts, and lacks that survivor's. A backup into an empty folder should avoid it.
- The survivor that missed the proof is still read if it has taken the other's term, since the rule compares the replicas' terms and not their logs'.
