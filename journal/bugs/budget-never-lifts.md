# A budget never lifted

**Found by** an independent tester (a model) of overload.

**How it showed.** On a route with a little jitter, one pause of a second left over half of a steady load refused for minutes.

**Cause.** Under a budget, each spike began a drain, which took what the budget had let in for the capacity. So each rise began lower than the last.

**Fix.** The limiter keeps the rise that a wait interrupts. If the wait goes within one feedback delay, or mostly between two readings, refusing did not remove it, and the rise goes on.

**Options.** The simulation played 128 patterns of spikes, of 0.3 to 1.5 s, and counted those that still refused asks 11 to 21 s after the pause.

| Taken for jitter | Patterns that still refuse | Least admitted |
|---|---|---|
| What goes within one feedback delay | 26 | 5% |
| That, or what goes mostly at once (kept) | 5 | 57% |

Those five have spikes for 70% of the time or more.

**Second fix.** Once a wait has gone suddenly, waits of that size no longer stop the rise. With spikes for nine tenths of the time, the simulation had admitted 62% from 11 to 21 s after the pause, and now admits all.
The 128 patterns were not played again. On a real cluster the tester's script held in one run, but its spikes are short.

**Cost.** A real queue that is taken for jitter is drained one round later.

**Tests.** `TestJitterDoesNotKeepTheBudgetOfAPause` and `TestLongSpikesDoNotKeepTheBudgetOfAPause`.
