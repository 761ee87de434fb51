# A cut export passed `verify --until` after clocks had been ahead

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** All clocks were a day ahead, and were put right. An export up to a verdict of that day had 5 of 25 verdicts, and verified as complete until now.

**Cause.** An earlier head was dated by its last verdict or by the present, whichever came first. That assumed that later verdicts have later dates.

**Fix.** It is dated no later than any verdict after it.

**Cost.** One more read by time for each checkpoint with `up_to`, which skips packs by their spans.

**Test.** `TestAnEarlierHeadIsDatedNoLaterThanAnyVerdictAfterIt`.
