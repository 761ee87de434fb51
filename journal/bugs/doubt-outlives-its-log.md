# A survivor's doubt made a restore set aside all later verdicts

**Found by** a developer (a model), by reading [an earlier fix](given-up-verdict-restored.md), and confirmed in a test. No release had it.

**How it showed.** A backup's folder had verdicts from after a proof. It was also brought up to date, before or afterwards, from the old leader that had missed the proof. A restore set aside every verdict since that proof.

**Cause.** The manifest's `doubted_after` is about the end of one survivor's log. It was written into a backup that went past that end, and stayed when the backup grew without a leader.

**Fix.** A backup that is ahead of every survivor takes no doubt from them, and one that grows drops the doubt that it had.

**Cost.** None.

**Test.** `TestABackupThatGoesPastAProofDoubtsNothing`.
