# After forces and restores, one of two voters waits, and nobody is elected (open)

- **Found by** seed 920050 of `TestRandomOperations/1_founders_and_2_spares`, among 300 fresh ones. It fails at the same step at 70d00142 and at 5e7015d8. The simulation reports no lost entry. 0.7.0 was not tried.
- **Shows:** the voters are a and c, and b is a learner. All run and hear each other. The log of c ends in an earlier history, and is committed further than a's. It waits for the word of a and b, while a campaigns for ever.
  No replica states a problem, and the simulation's remedies, which follow the replicas' messages, do not bring service back.
- **Cause:** not traced. It may be a form of [forces in a row](forces-in-a-row-stop-the-ledger.md).
- **Test:** `TestKnownOneOfTwoVotersWaitsForTheOtherAfterForcesAndRestores` plays that seed.
