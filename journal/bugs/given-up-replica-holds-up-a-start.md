# A replica that a force gave up holds up a start

- **Found by** seed 28210 of the simulation of operations with suspensions. **Open.** Nothing is lost.
- **Shows:** a voter waits for a suspended replica that runs, and nobody is elected.
- **Cause:** that replica was started on its disk from before a force, against the runbook. The waiting voter joined after the force, so the old one has no address for it and never answers.
  A change of members in another log [makes the start wait for every suspended voter](restart-during-a-reinstatement.md). With no leader, nothing tells the old one that it has been replaced.
- **Way out:** start it on an empty folder, as the runbook says. In that seed service then returns.
- **Test:** `TestKnownAReplicaThatAForceGaveUpHoldsUpTheStartOfALaterMember`. That seed shows it at ba3b9965.
