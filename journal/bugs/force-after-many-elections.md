# After many elections a force set a returned verdict aside, and named nobody

**Found by** an independent tester (a model) of the core, from an earlier tester's lead.

**How it showed.** A follower died just after a verdict that it held. After 36 elections the other two disks were lost, and it was forced. Both coordinators ran throughout. The force exited with 0, and the verdict got `verdict_set_aside`.

**Cause.** A coordinator keeps 32 marks. It counted as heard, though all of them were too new to say anything of that log.

**Fix.** A coordinator counts as heard only if its oldest mark is no later than what is confirmed, and none lies unmatched in a term of the tail. That also covers one that was replaced since, and `restore`.

**What is left.** A verdict that only a later leader committed is set aside with no name. It was returned after the survivor's last entry, so it is part of the loss that the operator accepts.

**Test.** `TestAForceNamesACoordinatorWhoseMarksDoNotReachTheTail`.
