# A verdict that is dated a little ahead delays the expiry of those after it

**Found by** the developer of [the fix for dates far ahead](future-date-stops-expiry.md). **Open. No safe fix is possible.**

**How it shows.** Every clock is ahead for one check, by no more than the retention period and a day. The wrong date comes before the next verdict is old enough, and those after it expire late by that much.

**Why it stays.** Take two runs, each with restarts between its steps. In one, all clocks are three days ahead for a verdict, and four days pass after the next. In the other the first date is right, all clocks are three days behind for the second verdict,
and one day passes. Every node reads the same dates in both. To expire in the first would delete a verdict of yesterday in the second, and nothing undoes an expiry.

**Test.** `lab/known/near-date-delays-expiry.sh` is expected to fail.
