# After forces and restores, one of two voters waits, and nobody is elected (the simulation's fault)

- **Found by** seed 920050 of `TestRandomOperations/1_founders_and_2_spares`, among 300 fresh ones. It fails at the same step at 70d00142 and at 5e7015d8. The simulation reports no lost entry. 0.7.0 was not tried.
- **Shows:** the voters are a and c, and b is a learner. All run and hear each other. The log of c ends in an earlier history, and is committed further than a's. It waits for the word of a and b, while a campaigns for ever.
  No replica states a problem, and the simulation's remedies, which follow the replicas' messages, do not bring service back.
- **Cause,** as another model traced it: c does state its problem. Sixteen steps after each force it stops, and says to move its folder aside and start it on an empty one.
  When that force's order lapses, after `orderTicks` (400), it opens its folder again, and says nothing for four steps. `operate` looks at the replicas every 400 steps, so it looked just then, and forced again each time.
- **So the ledger is not stuck.** In that seed, emptying c as it says brings service back, with no violation. The known issue was deleted, and with it a test that only played the seed.
- **Left:** `operate` is unchanged, so that seed still fails. It should look at another interval than `orderTicks`. And c had applied eight entries that a's log, from an earlier force, lacks. Whether that force named them as lost was not checked.
