# A verifier that loses its coordinators in turn counts after it returns

**Found by** an independent tester (a model) of verifiers' health. **Open.**

**How it shows.** It loses one coordinator, reports for a challenge, and loses the other. Once it is back, the first coordinator counts that report. The round trip is true.

**Cause.** A coordinator voids only the passes that were issued up to 600 ms after the last beat that it heard itself, and takes any later one to be from after the return (`lostUntil` in the roster).

**Test.** `lab/known/cut-in-two-steps.sh` is expected to fail.
