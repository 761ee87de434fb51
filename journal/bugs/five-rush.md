# With five replicas, a rush after a pause is uneven

**Found by** an independent tester (a model) of overload. **Open.**

**How it shows.** On links of 1 MB/s, one second had under half the median's verdicts: 287 of 590, and 237 of 503. Three replicas held.

**Cause.** Not known.

**Test.** `lab/known/five-rush.sh` is expected to fail.
