# With five replicas, a rush after a pause was uneven

**Found by** an independent tester (a model) of overload.

**How it showed.** On links of 1 MB/s, one second had under half the median's verdicts: 287 of 590, and 237 of 503. Three replicas held.

**Cause.** The budget after a drain starts from what was served, times the asks that each save stands for. A stall admits no asks for the saves that it leaves, so that came to a third of the capacity,
and the budget took three seconds to rise. Five replicas drain more slowly, so those seconds fell in the time that is judged.

**Fix.** After a stall the ledger's budget starts from no less than the saves that it made.

**Cost.** None was measured.

**Test.** `TestTheBudgetAfterAStallStartsFromWhatWasSaved`.
