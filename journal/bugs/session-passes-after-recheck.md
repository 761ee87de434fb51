# Node's and Java's sessions took wagers on a verdict from before `recheck`

**Found by** a reviewer (a model), by reading, and the tester of the libraries (a model), on a cluster.

**How it showed.** A check ran, and a wager waited behind it. The bettor entered an exclusion zone, and the backend called `recheck`. The waiting wager was taken, and so was one that was placed a second later. Go refused both.

**Cause.** A check that began before the news was held when it ended. Go had been given a counter of news against that, and the other two had not, since each language had its own tests.

**Fix.** All three keep the count of news with each check's result, and serve a wager only from a result whose count is the present one. They play one published table, `api/session-cases.json`. A call whose own check was already running still gets that check's answer: it was made before the news. Sending it round again would starve every wager of a device that reports movement more often than a check takes.

**Cost.** A `recheck` may be answered by a check that another call began after it, and the verdict then has that call's trigger. Without that, frequent news builds a queue.

**Test.** `TestASessionGivesTheTablesAnswers`, `sequences.test.ts` and `SessionTableTest`. Node's earlier session fails nine of the table's cases.
