# Two runs of `data commit` shared one index

**Found by** an independent tester (a model) of the clients.

**How it showed.** Two runs with different files overlapped on one `--out`. The first printed its commitment and exited with 0, but the index was the second's. No server could prove that commitment.

**Cause.** The second run replaced the first one's unfinished index, which the first then renamed.

**Fix.** A run holds the lock `INDEX.lock`, and a second is refused. Exports already had such a lock, and share its code.

**Test.** `TestACommitKeepsOthersFromItsIndex`.
