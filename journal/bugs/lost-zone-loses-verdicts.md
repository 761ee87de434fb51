# The runbook's force lost returned verdicts when a zone was destroyed

**Found by** a tester (a model), on real processes. It had been suspected from reading.

**How it showed.** Under load every machine loses power, and one zone of three never returns, with its replica and its coordinator. The operator forces the rest, as the runbook says.
One or two returned verdicts were set aside, though a surviving disk had them: in 14 of 16 cuts just after a verdict, and 3 of 14 at a random moment, with a third zone 40 ms away.

**Cause.** A force keeps only what is known to be committed. The far replica lacked the last entries, and a log records a commit only with its next entry. So the only proof was the mark of the coordinator that was lost.

**Fix.** No reply shows a verdict until a majority has synced a note of its commit. [The design](../attested-commits.md) has the argument, the cost and the other options.

**Result.** The script held in 20 runs of four clusters each, and so did its control.

**What failed.** A trial patch committed the best log's tail. The simulation shows it giving a second verdict when one survivor is on an old disk.

**Tests.** `TestAForceKeepsTheLastVerdictOfALostZone`, `TestNoReplyShowsAVerdictBeforeItsCommitIsNoted` and `TestRandomLostZonesLoseNoVerdictAndGiveNoSecond`, which combines a force, old disks and a coordinator that is given up.
`TestALostZoneNeedsBothAttestingAndSettingAside` shows that this simulation finds the loss without the notes, and the second verdict with the tail committed.
