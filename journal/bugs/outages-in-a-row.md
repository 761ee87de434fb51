# Outages in a row flagged honest servers as stopped

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** The coordinators came back several times for less than an agent's pause, and a running server got a signed incident.

**Cause.** Silence added up all working time, though the agent pauses for up to three quarters of an interval after each failure.

**Fix.** Once a check is due, the service must also have worked for 0.8 of an interval without a break, or for ten intervals in all. While agents are refused for load, only the first counts.

**Cost.** After an outage a stopped server is flagged up to 0.8 of an interval later.

**Test.** `TestOutagesInARowFlagNoAgentThatCanHaveSleptBetweenThem` and `TestAnAgentThatIsRefusedAtEachTryIsNeverFlagged`.
