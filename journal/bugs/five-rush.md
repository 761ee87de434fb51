# With five replicas, a rush after a pause was uneven

**Found by** an independent tester (a model) of overload.

**How it showed.** On links of 1 MB/s, one second had under half the median's verdicts: 287 of 590, and 237 of 503. Three replicas held.

**Cause.** The budget after a drain starts from what was served, times the asks that each save stands for. A stall admits no asks for the saves that it leaves, so that came to a third of the capacity,
and the budget took three seconds to rise. Five replicas drain more slowly, so those seconds fell in the time that is judged.

**Fix.** After a stall the ledger's budget starts from no less than the saves that it made.

**Cost.** None was measured.

**Test.** `TestTheBudgetAfterAStallStartsFromWhatWasSaved`.

**Open again in 0.6.0.** In one run at 217042ec by a tester (a model), waits after the pause were 6 to 13 s, and in 5 of 19 seconds a tenth of the checks took over 750 ms.
It is a regression: a later build held in 0 runs of 4, and 0.5.1 in 3 of 4. `lab/known` has no case for it.

## Again, with credits

**Open,** and worse than at 0.5.1.

**Cause,** inferred from the waits and not traced. After the pause, callers come back for their verdicts. Those look-ups are in no claim, and hold a queue of about 300 ms for seconds.
The bank took that for the route's delay, so the queue stood for the whole rush, and brought elections.

**Tried, and not kept.** After a wait of over 1.5 s, what is left of it must hold still for 3 s before it counts as delay (commit 02ef2d1e).

One developer (a model) ran six clusters at once. The last row ran later, beside drills.

| Build | Runs that held | Runs with an election in the time that is judged |
|---|---|---|
| 0.5.1 | 3 of 4 | 0 |
| Credits | 0 of 4 | 3 |
| Credits and [a longer lease](../longer-lease.md) | 2 of 4 | 1 |
| Credits and that longer drain | 4 of 6 | 0 |

**Why it was not kept.** It passed five drills, and the simulation on its usual seed. But `TestALoadReturnsAsSoonAsItsConnectionsCarryIt` failed on 6 of 8 other seeds, which all pass without it.
After a route grew, 58 to 65% were served, for 99%.

**Next.** Wait that long only after a stall, in which nothing was served. The bug has no case in `lab/known`.

**Since [the fixes of a full link](capacity-falls.md#where-the-queue-stood)** the script has held. Its own cause was not traced, and too few runs were made to call it cured.
