# The archive's backup stood at a gap for 100 s

**Found by** the tester of [the last check](../last-check-0.7.0.md), and [again](../testers-scripts-0.8.0.md) with a healthy bucket. Both were models.

**How it showed.** Three epochs began in 42 s. For 110 s `backup fetch` ended at entry 938, while the log passed 4,155. It then healed by itself.

**Cause.** Each epoch waits 30 s before it may put a base, and ships early pieces meanwhile. A recovery took the early pieces of one epoch only, and each epoch shipped from its
own last pack. So once the log had been packed during one wait, as an erasure has it, the next epoch's pieces began after a gap.

**Fix.** From cluster version 4, a run's name also gives the last early piece that is of its own log. Where the run counts, so does that epoch up to that piece, and so on back.

**Not done.** Carrying the 30 s over from one epoch to the next would end the wait sooner. But a clone of a waiting ledger would then end its wait at the same moment as the original.

**Cost.** One more listing for each leader that ships early.

**Test.** `TestTheBackupKeepsUpThroughRestartsInARow`, which lacked every verdict after the second restart.

## Beside a bucket that drops requests

**Found by** an independent tester (a model), on real processes. With an eighth of the requests unanswered, the backup fell 45 s behind, and 369 s with erasures. The alert did not fire for the first, and `status` passed for up to 90 s.

**Cause.** Each such request cost 13 s, and replicas packed entries that had not been shipped. The alert needed five unbroken minutes, and the age falls to 0 with each round that succeeds.

**Fix.** [Requests are hedged, and packing waits for the backup](../backup-under-faults.md). `status` fails once the backup is 10 s behind. The alert takes the highest age of each minute, and fires after three.

**Cost.** A request's body of up to 16 MiB is copied in memory. While the bucket is down, erased data leaves the disks 20 s later.

**Left.** After the backup has stood still for 20 s, packing goes on, and the backup catches up only with its next base.

**Tests.** `TestEveryRequestIsAnsweredThoughAnEighthOfAllHang`, `TestAnErasureBesideAFailingBucketLeavesNoGapInTheBackup`, `TestABackupThatHasStoppedKeepsNoErasedDataOnTheDisks` and `TestTheStatusSaysThatTheBackupIsLateThoughNoRequestFails`.
