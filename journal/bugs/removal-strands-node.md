# A coordinator's removal waited for a dead verifier, or stranded a node that was off

**Found by** the developer of the revocation fixes, and an independent reviewer of them (both models).

**How it showed.** If a node was off and knew no coordinator that stays, the removal waited until its time ran out. If the coordinators had restarted since, it went ahead, and the node could never check in again.

**Cause.** What each node knew was only in the coordinators' memory.

**Fix.** The catalog keeps it. A removal waits only for nodes that run, and is refused at once, with their names, for those that are off.

**Cost.** Each replica and verifier writes to the catalog once when a coordinator is added or removed. A node that has been off since 0.4.0 counts as knowing none.

**Tests.** `TestACoordinatorStaysWhileANodeThatIsOffKnowsNoOther` and `TestNodesThatAreSilentFailingOrAboutToBeStrandedAreNamed`.
