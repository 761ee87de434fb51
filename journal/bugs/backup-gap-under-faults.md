# The archive's backup stood at a gap for 100 s

**Found by** the tester of [the last check](../last-check-0.7.0.md), and [again](../testers-scripts-0.8.0.md) with a healthy bucket. Both were models.

**How it showed.** Three epochs began in 42 s. For 110 s `backup fetch` ended at entry 938, while the log passed 4,155. It then healed by itself.

**Cause.** Each epoch waits 30 s before it may put a base, and ships early pieces meanwhile. A recovery took the early pieces of one epoch only, and each epoch shipped from its
own last pack. So once the log had been packed during one wait, as an erasure has it, the next epoch's pieces began after a gap.

**Fix.** From cluster version 4, a run's name also gives the last early piece that is of its own log. Where the run counts, so does that epoch up to that piece, and so on back.

**Not done.** Carrying the 30 s over from one epoch to the next would end the wait sooner. But a clone of a waiting ledger would then end its wait at the same moment as the original.

**Cost.** One more listing for each leader that ships early.

**Left.** The first report also had a bucket that failed half of the time, and a new leader every 5 s. That was not run again. A leader that packs entries which it could not ship still leaves a gap until its next base.

**Test.** `TestTheBackupKeepsUpThroughRestartsInARow`, which lacked every verdict after the second restart.

**Why what is left is outside the fault model.** A verdict is saved by a majority of the replicas, and the backup has no part in that. A late backup loses one only if most replicas lose their disks too.
No erasure or revocation is answered before the bucket has its list. No rule could bound the lag while the bucket fails, short of stopping every check, and `RegioncheckBackupLate` reports it.
To hold packing back until the log is shipped would close the gap sooner, but an erasure would then stay on the disks for as long as the bucket is down. That was not built.
