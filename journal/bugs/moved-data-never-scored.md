# A server that was never confirmed is not scored for moved data

**Found by** the tester of the clients (a model), on a cluster.

**How it shows.** An `unprovable` server had 5% of its blocks 25 ms away, and was not flagged in 30 slots. Its statement truly counts no slot.

**Cause.** `scoreSlot` skips a slot that has neither witnesses nor anchors.

**Open.** No fix has been tried. Scoring such slots as others are is not enough: on busy cores an honest server had slow answers in most of them too.

**Test.** `TestKnownAServerThatWasNeverConfirmedIsNotScored`, which is expected to fail.
