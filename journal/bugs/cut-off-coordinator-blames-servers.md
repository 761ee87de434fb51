# Slots that a cut-off coordinator swallowed count as missed

**Closed.** [Statements now sign only measurements](../measured-statements.md). A missed slot no longer says that the service worked.

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** Two of three coordinators lose the ledger, and restart. Honest servers with intervals of 5 s miss slots, and no outage is listed.

**Cause.** An ask can wait for a whole slot at such a coordinator, and nothing durable records that.

**Fix.** An excuse that is only in memory cannot be relied on, so the agent must not need one. A coordinator waits for the ledger for a fifth of a slot.
The next one serves the slot in which the ask was signed, for the 25 s for which its challenge was always open.

**A wrong guess.** That ended the missed slots, but the script still showed one silence of 1 s. With an interval of 5 s, two moments can be 7.5 s apart, which left an agent 2 s.
A server with data now has two slots and one interval, which is two intervals at 10 s and more.

**Cost.** With data and an interval under 10 s, a stopped server is flagged up to 5 s later. With slots of 5 s, a ledger that takes over 1 s to read refuses them, as an outage.

**Tests.** `TestAnAskThatWasHeldUpElsewhereGetsTheChallengeOfItsSlot`, `TestAServerWithDataHasAnIntervalBeyondItsNextChallenge` and `TestStatementsAndFeedsTellWhatAgentsDidUnderRandomFaults`.

[In the last runs](../testers-scripts.md) of its script, on a busy machine, honest servers still had 3 and 5 missed slots, though no flag or incident. That was not traced, and has no test.
