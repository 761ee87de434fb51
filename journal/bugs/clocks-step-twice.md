# Clocks that stepped more than once blamed honest servers, or hid a stopped one

**Found by** an independent tester (a model) of the fix for [clocks that were ahead](stopped-unflagged-after-clocks-ahead.md).

**How it showed.** All clocks were 100 s ahead twice, 30 s apart. The signed statement said that two servers, each confirmed in every check, had stopped being checked for 79 s.
Clocks that were two hours ahead were put right an hour at a time, and a server that then stopped was not flagged.
After a step back that undid no recorded leap, a stopped server lost its flag when the time came to where it had been.

**Cause.** All in `watch/clocks.go`. A wrong date was excused by only one of the leaps that could have given it. Two leaps in a row counted as one, without the first one's dates.
An outage was cut back only once. Silence was counted from where the time had been, or from an enrolment dated there, even if it had not leapt there.

**Fix.** Every leap that covers a date excuses it, and the wrong dates begin at the first leap's end. A further step back cuts the outage again. In a status, time that has passed in this epoch counts as silence.

**What that left,** until [steady time](../server-fold.md) replaced `clocks.go` and fixed it. Of 500 seeded runs in a unit test, each with up to five steps, 10 still went wrong. In each the clocks had been wrong for at least as long as they first leapt, and stepped again.
In nine a stopped server was unflagged until the true time had passed the later leap. In one an honest server had an incident of 70 s.
Two such sequences were then played on a cluster, and in both the stopped server was flagged.

**Tests.** `TestClocksThatLeapTwiceToTheSameDateBlameNoHonestServer`, `TestClocksThatLeapTwiceInARowBlameNoHonestServer`, `TestClocksThatArePutRightInTwoStepsExcuseNoServer`, `TestAStoppedServerStaysFlaggedWhileTheTimeComesToWhereItHadBeen`.
Each of the four failed on a cluster too, and holds there now.
