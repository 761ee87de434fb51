# On a slow link the backup never caught up

**Found by** an independent tester (a model), on a cluster.

**How it showed.** 26 MB at 400 kB/s had not begun to land after 170 s.

**Cause.** Four puts shared the link, and each had the time that it would need alone.

**Fix.** Pieces go one by one until one has been quick. Rows, which are put together, get more time.

**Cost.** A backlog's first piece goes alone.

**Test.** `TestABacklogIsShippedOverASlowLink`.

**Wrong guesses.** That longer limits for all four would do. The script still failed with eight times the time.
