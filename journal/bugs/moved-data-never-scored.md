# A server that was never confirmed is not scored for moved data

**Closed.** [Statements now sign only measurements](../measured-statements.md). Such a server has no confirmed time, and its bound follows from its clean slots. It gets no alert.

**Found by** the tester of the clients (a model), on a cluster.

**How it shows.** An `unprovable` server had 5% of its blocks 25 ms away, and was not flagged in 30 slots. Its statement truly counts no slot.

**Cause.** `scoreSlot` skips a slot that has neither witnesses nor anchors.

**Fixed** where the nearest verifiers anchor the site, and the server is only not CONFIRMED: [they now score it](witnesses-not-picked.md). A second developer (a model) found no way round the rest of the argument below.

It was open where none does. Scoring such slots as others are is not enough: on busy cores an honest server had slow answers in most of them too.
A report has one count, of the answers over its limit. Where no verifier is an anchor, that limit is less than 0.5 ms above an honest answer, so the count cannot tell 0.1 ms of delay from 25 ms. No rule over today's reports can do better.

**What is left to try.** Give verifiers that cannot anchor the site a limit from the site's distance, as `too_far` has. Passes and reports would have to say which kind of limit they carry.
