# A move during a long list never reaches the feed

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** A server is `outside` for 35 s while a list of 100,000 others is saved. The feed never says so, and does not set `missed`.

**Cause.** The feed compares censuses, and none is taken while a list is unfinished.

**Fix.** A list's plan is saved before its first part, so its result is known. The fold now lays the unsaved steps over the snapshot and goes on. The feed, the status and the metrics no longer wait.
A verdict under the old terms was also dropped five minutes after the list began. That time now runs from its last part.
That alone did not hold on a starved machine, where taking in 100,000 servers kept two censuses over 35 s apart. So the fold also notes each proof that ends, and one that no census saw is told late.

**Cost.** Each coordinator reads the plan once.

**Test.** `TestAMoveReachesTheFeedWhileALongListIsBeingSaved` and `TestAMoveBetweenTwoDistantCensusesIsToldOnce`.
