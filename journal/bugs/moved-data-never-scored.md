# A server that was never confirmed is not scored for moved data

**Found by** the tester of the clients (a model), on a cluster.

**How it showed.** An `unprovable` server had 5% of its blocks 25 ms away, and was not flagged in 30 slots. Its statement was true: [it has no confirmed time and no clean slot](../measured-statements.md).

**Cause.** A slot was scored only by the server's witnesses, or by its own anchors if it was CONFIRMED. A host that submits three reports has neither. [An earlier fix](witnesses-not-picked.md) had gone when statements stopped signing alerts.

**Fix.** From cluster version 5 a slot with no witness is scored by its own two best anchors, unless it is REJECTED. An anchor's limit leaves an honest answer 50 km to spare, whatever the outcome.
The host chooses which reports to submit, but with 5% abroad a verifier is lucky in one slot of 90, and a slow slot undoes three lucky ones. One liar could make itself the only anchor of an honest server, so a slot that is not CONFIRMED needs two.
A first version heard a lone anchor unless it disputed the site. A second reader (a model) showed that a liar need dispute nothing: it leaves the server's slow line out of its round trip, and the honest server was flagged after 18 slots.

**Cost.** An honest server that has two anchors and is never confirmed [can raise the alert](lossy-link-flagged.md) on a bad route, as a confirmed one can.

**What is left.** A site that no verifier anchors is not scored. Nor is one that has a single anchor, or a host that submits under two.
A report has one count, of the answers over its limit. Without an anchor that limit is less than 0.5 ms above an honest answer, so the count cannot tell 0.1 ms of delay from 25 ms, and on busy cores an honest server had slow answers in most slots.
No rule over today's reports can do better. Verifiers would need a second limit, from the site's distance, and a second count in their reports. That has not been tried.

**Tests.** `TestAHostThatKeepsItsSlotsFromBeingConfirmedIsFlaggedForMovedData`, `TestALiarThatMakesItselfTheOnlyAnchorFlagsNobody` and `TestALiarThatIsTheOnlyAnchorAndDisputesNothingFlagsNobody`. The tester's case was not played again. `TestKnownMovedDataRaisesNoAlertWhereNoVerifierIsAnAnchor` shows what is left.
