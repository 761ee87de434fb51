# A verdict that is dated a little ahead delays the expiry of those after it

**Found by** the developer of [the fix for dates far ahead](future-date-stops-expiry.md). **Fixed** from cluster version 2 on.

**How it showed.** Every clock is ahead for one check, by no more than the retention period and a day. The wrong date comes before the next verdict is old enough, and those after it expired late by that much.

**Cause.** Dates alone cannot tell that from clocks that were behind for the second verdict. This file used to say that no safe fix was possible, which holds only for dates.

**Fix.** The ledger records each leap of the date, with every tenant's last number ([steady time](../steady-time.md)). Once it has run for a whole period since a leap, all verdicts before the leap are old, whatever their dates.

**Test.** `TestADateALittleAheadHoldsBackNoVerdictOnceItsAgeHasBeenMeasured`. The script that showed the bug is deleted: it made days pass by setting the clocks, which now rightly proves no age.
