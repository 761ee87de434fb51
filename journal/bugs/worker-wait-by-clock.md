# A worker's wait for marks went by the wall clock

**Found by** a second reader (a model) of the ledger's fixes.

**How it showed.** By reading, and then in a test. After an absence a worker waits for news that its coordinator wrote later. A clock that stepped back made later news look old, and one that stepped forward could make old news look late enough.

**Cause.** `awaitMarks` compared the news's date with its own.

**Fix.** The worker already answers each piece of news with a byte. The news now says how many of those had been read, and the worker waits for one that counts an answer from after its wait began.

**Cost.** Up to 100 ms more for audit reads after an absence.

**Test.** `TestAWorkerWaitsForLaterNewsWhateverTheClockSays`. No clock was stepped on a cluster.
