# A killed feed gave its command half a line

**Found by** a tester of the clients (a model), on 0.8.0, in 3 runs of 3.

**How it showed.** `audit feed -- COMMAND` was killed before the command had read a page of over 64 KiB. The command stored half a line, and the next run's first line was joined to it. That was an erasure's only line.

**Cause.** The page went through a pipe, whose end looks the same whether the writer has finished or died. SIGTERM also killed the command in the middle of a page.

**Fix.** The command's input is a finished file, which has already been unlinked. A command that has begun gets 30 s to finish.

**Cost.** The cursor's folder needs room for a page.

**Test.** `TestTheFeedsCommandHasItsWholePageWhateverBecomesOfTheFeed`.
