# After clocks were briefly ahead, stopped servers and missed slots are not flagged

**Found by** an independent tester (a model) of the clients.

**How it shows.** All nodes' clocks are an hour or a day ahead for 8 s, and are corrected. A server whose agent then stops is still `unprovable` and unflagged after 21 intervals, and one that misses 20 slots comes back `confirmed`. `fleet status` exits with 0, and no alert fires. By reading, this lasts until the true time reaches the wrong one.

**Cause.** `internal/worker/watch/uptime.go` stores the jump as an outage from the true time to the wrong one. That span is the real future, so everything in it is excused. It is not an open outage, so nothing shows it.

**Fix.** A step back that lands in an outage of the whole service, at least as far into it as the service has worked since, is taken for a correction (`watch/clocks.go`). The outages after it get a new field, `undone`, which 0.5.0 ignores, and uptime entries go by the true time again.
Such an outage then excuses only what is dated in the clocks' wrong time. It is not deleted, or a coordinator that reads the log again would blame honest servers for the leap.
In a status, a check or an enrolment that is dated in the future counts from when the epoch began. A slot is scored even if an edit was counted at the wrong time.

**What is left,** by reading, until the true time reaches the wrong one. Statements still count the skipped time as `unprovable`. For edits, see [edit-after-clocks-ahead](edit-after-clocks-ahead.md). If the clocks were ahead for longer than they leapt, no outage is recorded.
When it reaches the wrong one, a stopped server whose last check had a wrong date is unflagged for two intervals.
Clocks that go behind into a long, real outage, soon after it, look like a correction: the time since that outage can then be excused, if it is not yet stored.

**Test.** `TestAServerThatStopsAfterClocksWereAheadIsFlagged`, `TestAServerThatWasEnrolledWhileClocksWereAheadIsFlagged`, `TestSlotsAreScoredAfterClocksWereAhead`. The case that showed it holds on a cluster.
