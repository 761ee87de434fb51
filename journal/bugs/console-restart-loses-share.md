# The console's figures lack a restarted coordinator's share

**Found by** an independent tester (a model) of the console. **Open.**

**How it shows.** After a restart the ten-minute figures showed 573 verdicts of 1,100, with no warning.

**Cause.** Each coordinator keeps its counts in memory. It is called missing only while it does not answer.

**Test.** `lab/known/console-restart-loses-share.sh` is expected to fail.
