# A killed verifier counts if it was cut off shortly before

**Found by** an independent tester (a model) of verifiers' health. **Open.**

**How it shows.** A verifier returns from a cut of 4 s, reports and is killed. For 0.7 s its report still counts, though a kill should be known at once.

**Cause.** The coordinator's end of the stream from before the cut is still open, so the end of the new stream is not taken for a death.

**Test.** `lab/known/killed-after-a-cut.sh` is expected to fail.
