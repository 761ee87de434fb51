# One failed poll after a shorter interval flags an honest server

**Found by** an independent tester (a model) of the clients, as a lead.

**How it showed.** An interval went from 24 h to 5 s, and the agent's next poll for its interval could not connect. The server was flagged as stopped, though the service had no outage.

**Cause.** The service gives an agent 60 s to learn of an interval. The agent asks every 45 to 50 s, and waited as long again after a failure.

**Fix.** It asks again within 3 s, twice at most, and never sooner than a refusal tells it to. An agent of 0.5.0 does not, so upgrade agents too.

**Cost.** Two more polls from each resting agent in an outage.

**Test.** `TestAFailedPollDoesNotKeepItFromLearningOfAShorterInterval`.
