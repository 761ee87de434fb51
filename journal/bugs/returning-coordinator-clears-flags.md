# A coordinator's return clears flags and deletes incidents

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** One coordinator is cut off from the ledger for a minute while another serves every check. On its return the whole minute becomes an outage. Servers that stopped or moved in it lose their flags and incidents.

**Cause.** A failure to serve an agent is noted with a start and no end. One that is saved late opens an outage that lasts until then.

**Fix.** A failure is saved as one server's span, with the end that it had when it was noted. Uptime entries no longer carry refusals, so the code that opened, prolonged and closed them there is gone.
Before cluster version 3 the span holds for the region, but is closed too. See [the rule](../own-faults.md#one-rule-for-excuses).

**Cost.** A statement lists many short outages where it listed one long one.

**Tests.** `TestAFailureThatIsSavedLateExcusesOnlyItsOwnTime` and `TestStatementsAndFeedsTellWhatAgentsDidUnderRandomFaults`.
