# A flood was admitted for a second after a stall (never released)

- **Found by** the outside check's `rush`, in CI. It failed about one run in six.
- **How it showed.** The replicas woke from a pause into five times the load that their links carry. About 3,000 asks were admitted in the next second, and their checks waited for up to 13 s.
- **Cause.** Since [the slack](../slack.md), a coordinator leaves such a flood to the leader 400 ms after a stall. The leader's rule for a stall needs the long wait and the high demand in the same step.
  In the bad runs that wait showed for two steps or none, and the callers asked again just after. The other rules then waited for a settled rate, or for a backlog of 750 ms.
- **Fix.** A coordinator repeats a wait of over 1.5 s in its claims for 400 ms, unless the leader has set a limit. Without that exception, a route that has grown cost 2% of a load in the simulation.
- **Test.** `TestTheLeaderHearsOfALongStallUntilItsCallersAreBack`, and `rush`. A second reader, a model, only read the fix. It notes that callers who return from a stall at 1.15 times the capacity can now meet a limit for 400 ms longer.

| What failed | Runs of `rush` | Why |
|---|---|---|
| A limit once the queue is past the slack, under four times the capacity, and then under twice | 1 of 7 failed with each | The counted queue is at most three times the wait, which lags |
| The leader remembers a long wait for a second | 1 of 8 failed, and another was nearly as slow | It takes the wait of the quicker two fifths, and so may never see the stall |

With the fix, 14 runs of 14 passed. One of them still had waits of 4.7 s at p99: the lead moved again half a second after the stall, and the new leader began from an idle user's claim, with no limit. That is open.
