# A rush of slow provers expires challenges

**Found by** an independent tester (a model) of overload. **Open.**

**How it shows.** Replicas have links of 1 MB/s. A tenant asks for three times their capacity, and its provers take 5 to 15 s. Thousands of challenges that were submitted in time expire, and there are elections.

**Cause.** Nothing bounds the challenges that are out. Admission sees only the submissions' wait, which comes too late.

**Test.** `lab/known/slow-rush.sh` is expected to fail.
