# After forces and restores, one of two voters waits, and nobody is elected (the simulation's fault)

- **Found by** seed 920050 of `TestRandomOperations/1_founders_and_2_spares`, among 300 fresh ones. It fails at the same step at 70d00142 and at 5e7015d8. The simulation reports no lost entry. 0.7.0 was not tried.
- **Shows:** the voters are a and c, and b is a learner. All run and hear each other. The log of c ends in an earlier history, and is committed further than a's. It waits for the word of a and b, while a campaigns for ever.
  No replica states a problem, and the simulation's remedies, which follow the replicas' messages, do not bring service back.
- **Cause,** as another model traced it: c does state its problem. Sixteen steps after each force it stops, and says to move its folder aside and start it on an empty one.
  When that force's order lapses, after `orderTicks` (400), it opens its folder again, and says nothing for four steps. `operate` looks at the replicas every 400 steps, so it looked just then, and forced again each time.
- **So the ledger is not stuck.** In that seed, emptying c as it says brings service back, with no violation. The known issue was deleted, and with it a test that only played the seed.
- **The simulation** now looks every 390 steps, which is less time than before. With that alone the seed passes on 0.8.0's code. `TestOperationsWithManyForcesInARowEndInService` plays it again, though later changes have given it another course.
- **The loss was not named.** c had applied eight entries that a's log lacks. That log ended in an earlier force which had never committed, and so was the best. The command only said who was waiting for whom.
  Now the replica with the best log names each peer whose applied entries it lacks, and the command prints those, with any that are shut out, before it asks for `--accept-loss`. The test is `TestAForceNamesAReplicaWhoseAppliedEntriesItGivesUp`.
- **Not built:** keeping the part that the two logs share. A peer shows only its last applied entry, and in that seed a's log had nothing of that entry's term.
