# A far replica never got its vote under load

**Found by** an independent tester (a model) of the ledger.

**How it showed.** A new replica 200 ms away followed the log, and stayed a learner for as long as 700 checks a second went on.

**Cause.** Keeping up meant being within 64 entries of the end, and a busy leader adds up to 1,000 a second. Handing over the lead used the same test.

**Fix.** A learner also keeps up if it has all that was committed 500 ms ago, and an heir if it has all that was committed two round trips ago.

**Cost.** A hand-over to a far replica under load, which used not to happen, holds up saves while the heir fetches those two round trips of entries.

**Test.** `TestALearnerGetsItsVoteAtThePeakUnlessItIsTooFar` in `internal/ledger/consensus`.
