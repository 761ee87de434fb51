# With every coordinator's disk slow, a repeat never got its verdict

**Found by** a tester (a model), who ran `coordinator-slow-disk` with syncs of 1.8 s at both coordinators.

**How it showed.** 175 verdicts came in the fault's 15 s, for 900 asks. The longest gap was 5.4 s, and the p99 15.2 s. The script allows a gap of 5 s, so it could hold by luck.

**Cause.** A repeat first read the ledger's time. That reply waits for a new write of the marks, which took longer than a caller waits. Only a repeat that joined a waiting save was served.

**Fix.** A verdict that came too late for its caller is looked up without the time. In one run the longest gap was then 0.6 s, and the p99 5.2 s.

**Left.** On such disks, a repeat of a verdict that was already delivered still gets `unavailable`.

**Test.** `TestAVerdictThatASlowDiskMadeLateDoesNotWaitForItAgain`.

What is left has `TestKnownACoordinatorWithASlowDiskCannotRepeatAVerdict`, which is expected to fail.
