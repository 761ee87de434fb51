# An interval that was changed and put back costs the next change its grace

**Found by** an independent tester (a model) of the clients.

**How it shows.** An interval is shortened and put back at once. When it is later shortened before the next check, the honest server is flagged until its agent next asks, and the statement has that incident.

**Cause.** `Shortened` in `watch/silence.go` is set by the first edit and cleared only by a check.

**Fix.** Time in which the interval that the agent was told is back uses up none of its 60 s to learn, and a minute of it gives them all back. They never go past the check that was due.
A first try gave them back at each such edit. That let a host [hide its interval](hidden-interval.md) again, and two tests failed.

**What is left.** Shortening twice, with under a minute between them at the old interval, gives the agent 60 s for both.

**Test.** `TestAnIntervalThatIsPutBackCostsTheNextChangeNoTimeToLearn`. The case that showed it holds on a cluster.
