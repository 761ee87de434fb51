# A change of terms flagged an honest server with data and a 5 s interval

**Found by** an independent reviewer (a model) of the fixes to watched servers.

**How it showed.** The tenant's `fresh_seconds` changed. The server was `silent` for some seconds, and its statement had an incident. No release had this.

**Cause.** A slot whose moment is within 5 s of such a change gets no challenge. At this interval a slot is the whole interval, so the server has none to spare.
A new border, sealing key or commitment, and an edit that moves its slots, can cost it one too.

**Fix.** Each such change is recorded as a pause. A server with data is not `silent` until two of the shortest slots after it. Calling it an outage would have let a tenant make one by drawing a border.

**Cost.** Changes in a row can put off a stopped server's flag until 45 s after its last check. The lost slot still counts as missed.

**Test.** `TestAChangeOfTermsFlagsNoServerAtTheShortestInterval`.
