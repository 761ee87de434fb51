# Usage is called complete though it lacks verdicts

**Found by** a reviewer (a model), by reading.

**How it shows.** Verdicts that expire before they are first counted are in no count. Usage also has the dates of a wrong clock, and cannot count past a pack that is unreadable.

**Cause.** The counts are made by reading the audit log, up to an hour later.

**Fix.** An expiry waits until its verdicts are counted. Verdicts that are missed all the same are recorded with their days, and so are those that 0.6.0 passed over, if the log has never been recovered. From cluster version 3 an unreadable pack is passed over, and counted once it is back.
A period that such verdicts touch, or that the clocks were set across, is not `complete`, and has `doubts`. The counts are not moved to other days, because nobody can tell which of two settings of the clocks was right.

**Cost.** An older client asks again for as long as `complete` is false. So a request without `doubts=true` gets `conflict` for such a period.

**Test.** `TestUsageThatLacksExpiredVerdictsIsNotComplete` and the others in `internal/worker/usage`, and `TestNoVerdictExpiresBeforeItIsCounted`.

**Open.** If every clock is ahead when all replicas start, usage has no doubt until the clocks are put right. Until then the ledger holds just what it would after a stop of that length.
To doubt every stop across midnight would deny whole bills for good. `TestKnownUsageIsCompleteWhileAllClocksAreAhead` is expected to fail.
