# A coordinator that loses its link to some verifiers spends the checks in flight

**Found by** an independent tester (a model) of the core.

**How it showed.** One coordinator is cut off from two of five verifiers, and its peer hears all. A submission that reaches it just then is INCONCLUSIVE, where `unavailable` is promised, and a twin at the peer is CONFIRMED. By reading, this lasts for 0.5 to 0.8 s. Nothing is wrongly confirmed.

**Cause.** The roll call ends in the tick in which the roster gives the verifiers up. `countedElsewhere` uses only `Reach.Better`, which is empty until the peer has next been asked and has answered.

**Fix.** A submission with a report from a verifier that is down here waits until the other coordinators have been asked since that loss. They are asked twice, a tick apart, since one may notice a real death a moment later.

Retry-later in place of the wait was not built: every real death would then have sent its checks round all coordinators.

**Cost.** Submissions in the first moments after a verifier's death wait up to 0.2 s and a round trip longer, or 1.2 s if another coordinator is frozen.

**If it loses every other coordinator too,** it cannot tell that from their deaths, and used to sign. But the caller can tell, by trying them. So an INCONCLUSIVE that lacks a report which is down here gets retry-later
while no peer has answered. If the challenge still comes back after 2 s, or would expire by then, it is signed. A watched server's check is signed at once, since that counts against nobody and a missed slot could.

| Option | Why not |
|---|---|
| Retry-later until the challenge expires | After a real loss of a zone with the only other coordinator, those checks would wait 30 s and get nothing |
| Ask the ledger whether the peers run | One that runs may have lost the same verifiers. Both would then refuse |
| Pass the comparison through the catalog | It writes each second for as long as a verifier and a coordinator are down, and adds its wait to every such loss |

That costs 2 s for the checks in flight when verifiers really die while all other coordinators are down.

**What is left.** Such a coordinator still answers asks, with challenges that are marked `verifiers_down`. An ask has no id by which to know that it has come back, and to refuse all would stop the measuring in a real outage.

**Tests.** `TestASubmissionWaitsToLearnWhetherALossIsThisCoordinatorsOwn` and `TestACoordinatorThatLosesVerifiersAndEveryPeerSendsTheCallerOnFirst`. The tester's case showed the first bug on a cluster before the fix, and not after.
`TestKnownACoordinatorThatIsAloneIssuesChallengesThatCannotConfirm` shows what is left.
`lab/repro/gaps/lone-coordinator-spends-a-check.sh` broke before the second fix, and holds since.
