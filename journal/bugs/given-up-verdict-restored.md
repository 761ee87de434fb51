# A restore signed verdicts that a proof had given up

**Ended** in release 0.8.0, when [the proof was deleted](../committed-is-final.md). No entry is given up, so the challenge never gets the other verdict. The tests are now `TestARestoreFromTheOldLeaderGivesNoSecondVerdict` and `TestAForceWithoutAnyCoordinatorGivesNoSecondVerdict`. The rest describes release 0.7.0.

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A cut-off leader committed verdicts that nobody was given. Its follower was put back, the rest went on by a proof, and those challenges got other verdicts. A later restore from the old leader gave them the first ones too.

**Cause.** A restore trusted all that a survivor had applied, but a proof can give up applied entries.

**Fix.** A survivor sees from the leap in the terms of coordinators' marks that it missed a proof. Its backup records the last mark from before the leap, and a restore sets aside what follows, as it does unconfirmed entries.

**Cost.** The survivor cannot tell whether the proof kept those entries, so they are set aside, with `--accept-loss`, even if it did.

**A force did the same.** A developer (a model) confirmed that lead on a cluster, where five challenges got two verdicts. A force cannot undo what a replica has applied, so it now refuses where a restore would set verdicts aside, and says to restore. It names the same coordinators as a restore does. That costs a restore where a force used to do, and the cost above: if the proof had kept those verdicts, the force kept them too. None was returned before the proof, and all that was returned since is lost either way.

**`backup` foretold too few.** It counted only the entries that the survivor had not applied. It now counts all that a restore sets aside.

**What is left.** The fix needs [every coordinator](stale-mark-sets-returned-verdicts-aside.md) to run, with marks that reach back to before the proof, and entries that the survivor has not packed.
With one coordinator given up, the survivor and the rest hold just what they would if that coordinator had returned the verdicts and the proof had kept them. To set them aside [lost returned verdicts](stale-mark-sets-returned-verdicts-aside.md), so they are signed.

**Tests.** `TestARestoreSetsAsideWhatAProofGaveUp` and `TestAForceDoesNotSignWhatAProofGaveUp`. `TestKnownWithoutItsCoordinatorAVerdictThatAProofGaveUpIsSigned` is expected to fail.

So is `TestKnownARestoreSignsWhatAProofGaveUpThoughItsCoordinatorRuns`, for a leader that has packed the verdict and for marks that do not reach back.
