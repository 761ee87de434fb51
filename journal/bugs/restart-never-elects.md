# After a restart of all replicas, nobody was elected

**Found by** a tester of the ledger (a model), on 0.8.0.

**How it showed.** With syncs of 150 ms, or a round trip of 250 ms, the replicas used up 3 to 8 terms a second and elected nobody, for as long as they were watched.

**Cause.** The leader's log was a little longer, so its followers were behind their floors. Such a replica asks afresh after 0.5 s with no leader, since the entry may no longer exist.
Each of those rounds settled again: it spent the candidate's term, and doubted it. So an election that took over 0.5 s could never end. The simulation had no fixed delay, and its random faults had no slow disk.

| Option | |
|---|---|
| Ask less often, or back off | The tester showed that 10 s holds. It is still a timer that some disk beats, and it delays the case that the round is for |
| Never spend or doubt in a later round | Needs a new argument for a round that sees new members, or a lower floor |
| **End a later round with no effect, if the view is the same and some log still reaches the floor** | Built. It is as if the round had never begun, which was always possible |

**A wrong step.** The first version also ended the rounds of a cluster that had yet to be founded, which the simulations without recovery found at once.

**Tests.** `TestARestartOfAllElectsALeaderHoweverLongThatTakes` fails without it on its third seed. It and `TestRandomFaultsOnSlowDisksAndLongRoutes` have round trips of up to 250 ms and writes of up to 1.5 s, of which no replica is told.
