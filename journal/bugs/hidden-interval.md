# A stopped server stayed confirmed for 48 hours at an interval of 5 s

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** Its interval was 24 h for one check, and then put back.

**Cause.** A confirmation lasted for two of the intervals at its check, and silence waited for the agent's old interval, since the agent learnt of another only at its next check.

**Fix.** A confirmation lasts for two of the shortest interval since. An agent asks every 50 s whether its interval has changed, so silence waits a minute at most.

**Cost.** Two small requests from each agent every 50 s: with 9,000 servers about 190 connections a second, beside 33 for their checks. An agent of 0.4.0 without data sleeps through a shortening, and is `silent` until it wakes.

**Test.** `TestAnIntervalThatIsTakenBackKeepsNoServerConfirmed` and `TestItSoonLearnsOfAShorterInterval`.
