# A split vote after a power cut can take more than 3 s

- **Found by** the zone simulation with five replicas, in 2 of 10,000 seeds. **Open.** It costs time, and loses nothing.
- **Shows:** two of five replicas are suspended, and the other three lose power. The next commit comes just over 3 s after their start.
- **Cause:** replicas whose clocks differ leap to different terms. `noteTerm` counts every rise of the term as a failed election, so the wait has doubled before anybody has asked for a vote.
  That wait is drawn at random, which undoes the order of turns. In seed 8200, b and c leap by 32 terms and e by 128. b and c learn of e's term after 0.3 and 0.4 s, and both campaign at 1.2 s.
  All three votes are needed, so neither wins, and the next wait is 1.7 s. Seed 4477 splits the vote twice.
- **Not tried:** counting only a term in which somebody has campaigned. It changes the timing of every election after a restart, so all the simulations must be played again.
- **Test:** `TestKnownALeapOfTermsCountsAsAFailedElection` shows the doubled wait, and not the rare split after it. A leader takes 39 ticks, or 15 if the clocks agree. With only a candidate's terms counted it took 27.
  The whole case is at commit b131e9d9: `go test ./internal/ledger/consensus -run TestRandomLossesOfZones/5 -first-seed 8200 -seeds 1`, or 4477.
