# One verdict that is dated ahead holds back the expiry of all after it

**Found by** a developer (a model), who wrote it into the manual. A reviewer (a model) showed it on a cluster. **Open.**

**How it shows.** Every node's clock was 100 days ahead for one check, and was then corrected. A week later, under a period of two days, the ten verdicts before it had expired and the ten after it had not.
`status` passed. They stay until the wrong date is old enough. An erasure still reaches them.

**Cause.** Only the start of a log can expire, and it ends at the first verdict whose date is too recent. If all clocks are wrong alike, nothing can refuse the date.

**Why it is open.** No fix was built. A later verdict with an earlier date shows that one of the two dates is wrong, but not which. To believe the earlier one would delete verdicts too soon
after clocks were behind, and nothing undoes an expiry.

**Test.** `lab/known/future-date-stops-expiry.sh` is expected to fail.
