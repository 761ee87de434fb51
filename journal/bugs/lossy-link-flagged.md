# An honest server with data was flagged because its link lost 3% of its packets

**No longer signed.** [Statements now sign only measurements](../measured-statements.md). Such a route still costs clean slots, and can raise the alert.

**Found by** an independent tester (a model), on a cluster. It is fixed for packets that are lost one at a time, and was open for bursts and delays.

**How it showed.** With 1% of UDP lost each way, 17% of slots were slow. With 3%, it was 55%, and one server of three was flagged `slow_answers` within 35 slots.

**Cause.** A lost probe or answer is repeated after 10 ms, and time runs from the first copy. So each loss was a slow answer, and a slot has 62 packets at each witness.

**Fix.** A verifier that counts slow answers sends each probe after the first twice, and a prover with data sends each such answer twice. An answer is then slow only if both copies of one are lost.
With 3% lost each way, 3 slots of 105 were slow on a cluster whose cores were also compiling, and nobody was flagged. Before the fix, on cores as busy, 74 were slow and all three servers were flagged. Under the same loss, hosts with 5% and 2% of their data abroad were still flagged within 37 slots. By calculation, 13% of slots are slow at a loss of about 8%.

A cheater gains nothing, since time still runs from the first copy and only the first answer counts. The copy leaves in a later write, once the first has been stamped, so it cannot overtake that.
The first probe goes once, because its address may be forged.

**Cost.** Up to 31 more probes and 31 more answers in each exchange of a proof of data. No format changes. Both the agent and the verifiers must be upgraded.

**Why the rest has no fix.** A burst that takes both copies, or a queue that delays them, gives the verifier a late answer to a nonce that it has sent. So does a host that fetches that nonce's blocks from abroad and pretends to have lost it.
A host that has moved 2% of its data has 6% of its answers late, at random. A route that makes 6% late gives the same reports, so any rule that passes one passes the other.

| Not built | Why not |
|---|---|
| Leave repeated probes out of the count | A host would ask again for each probe whose blocks are away |
| Allow for the loss that is measured with probes of the key alone | A host would delay as many of those |
| Replace a lost probe with a new nonce | It is another try for a host that lacks blocks |

**The verifiers that [stand in for witnesses](witnesses-not-picked.md)** bring this to servers that have never been confirmed, as a second tester (a model) suspected. On a cluster, one whose route to its only anchor held three packets in ten for 3 ms was flagged after 49 slots, each of which had at least 2 slow answers.
Release 0.6.0 does not score such a server. With two anchors and enough reports an honest server is confirmed, so this takes a site with one.
It is scored as a confirmed server with one witness is: a slot is slow if that verifier saw two slow answers. To leave it unscored would let a host with one anchor and 5% of its data abroad go unflagged, since its reports are the same.

**Tests.** `TestALostProbeIsNoSlowAnswer`, `TestTheCopyOfAProbeWaitsUntilTheProbeHasLeft` and `TestAnAnswerThatMayBeCountedGoesTwice`.
