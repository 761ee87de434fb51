# A fall in the ledger's capacity ends in a collapse

**Found by** an independent tester (a model) of overload. **Open.**

**How it shows.** Under 3,000 checks a second, the replicas' links fall to what carries 600. For 50 s or more there are waits of up to 41 s, elections and expired challenges.

**Cause.** A save is given up after 5 s, so a long queue's wait stays near 5 s however much is refused. Admission takes a wait that does not fall for a delay, and lets the load in again.

**Test.** `lab/known/capacity-falls.sh` is expected to fail.
