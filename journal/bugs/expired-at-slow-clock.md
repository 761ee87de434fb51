# A node whose clock was behind admitted expired certificates

**Found by** a second reader (a model) of the ledger's fixes.

**How it showed.** On a cluster, a replica whose clock was 100 days behind admitted a certificate that had expired 35 days before. The others refused it.
A revocation is passed on only until a week after the expiry, so a stolen certificate would have worked again.

**Cause.** The date from a check-in only ever made a node's time earlier. And a connection was judged again only if the wall clock had doubted it.

**Fix.** For a minute after each check-in, its date also overrules a clock that is behind. Every connection is judged again, as of its handshake, until such a date has passed it.

**Cost.** If most replicas' clocks are over six months ahead, nodes refuse new connections from their peers. That ends within a minute of the clocks being set.
A node that hears no coordinator for a minute goes by its own clock again. It then hears of no revocation either.

**Tests.** `TestANodeWhoseClockIsBehindJudgesExpiryByTheDateThatItHears` and `TestAWrongDateThatANodeHearsCutsNoConnectionAndLapses`.
