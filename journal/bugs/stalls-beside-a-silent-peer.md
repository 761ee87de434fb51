# Beside a silent peer, short stalls keep a coordinator from giving verdicts

**Found by** an independent tester (a model) of verifiers' health. **Open.**

**How it shows.** One coordinator is frozen. The other stalls for 0.3 s in every 1.1 s, and answers 503 for as long as that lasts. 0.4.0 refused few checks.

**Cause.** After a stall, `catchUp` waits its whole limit for the silent peer, and each new stall starts that wait again.

**Test.** `lab/known/stalls-beside-a-silent-peer.sh` is expected to fail.
