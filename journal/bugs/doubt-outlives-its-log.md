# A survivor's doubt made a restore set aside all later verdicts

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** a developer (a model), by reading [an earlier fix](given-up-verdict-restored.md), and by an independent tester (a model) on a cluster. No release had it.

**How it showed.** A backup's folder had verdicts from after a proof. It was also brought up to date, before or afterwards, from the old leader that had missed the proof. A restore set aside every verdict since that proof.

**Cause.** The manifest's `doubted_after` is about the end of one survivor's log. It was written into a backup that went past that end, and stayed when the backup grew without a leader.

**Fix.** A backup whose terms leap after the doubted index takes no doubt, and one that grows past such a leap drops the doubt that it had.

**Wrong guess.** The first fix went by length. A tester (a model) showed that a folder can be ahead of a restarted survivor with just the verdicts that were given up, which were then signed.

**The longest log was not the best.** That tester also ran a survivor that had missed the proof beside one that had followed it. `backup` read the first, whose log was longer, and lacked returned verdicts. It now leaves the first out. That needs a running coordinator, whose marks raise the doubt.

**Cost.** None.

**Tests.** `TestABackupThatGoesPastAProofDoubtsNothing`, `TestABackupThatIsAheadInItsSurvivorsOwnTermTakesItsDoubt` and `TestASurvivorThatMissedAProofIsNotReadBesideOneThatFollowedIt`.

**An interrupted run kept the doubt.** That tester killed a run that had copied past the proof, before it wrote its manifest. The next run took up those entries without looking at their terms, and a restore set aside 100 of 110 returned verdicts. The doubt is now dropped wherever the backup's end moves. `TestAnInterruptedBackupThatWentPastAProofDoubtsNothing` shows it.

Two more cases are in [their own entry](longest-log-is-not-the-latest.md).
