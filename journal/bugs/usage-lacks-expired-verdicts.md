# Usage is called complete though it lacks verdicts

**Open.**

**Found by** a reviewer (a model), by reading.

**How it shows.** Verdicts that expire before they are first counted are in no count. Usage also has the dates of a wrong clock, and cannot count past a pack that is unreadable.

**Cause.** The counts are made by reading the audit log, up to an hour later.

**Not yet tried.** Count before an expiry is saved.

**Test.** `TestKnownUsageThatLacksExpiredVerdictsIsNotComplete`, for the first case, expected to fail.
