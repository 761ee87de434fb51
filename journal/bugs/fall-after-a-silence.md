# A fall in capacity that begins with a silence queues for up to 19 s

**Found by** a second reader (a model) of admission, in its simulation. **Partly fixed, and open.**

**How it showed.** The link narrows under 3,000 checks a second, and the leader stalls at that moment. The table has the longest wait, in seconds.

| The link then carries | No stall | 200 ms | 450 ms | 700 ms | 1.2 s |
|---|---|---|---|---|---|
| 1,300, before [the slack](../slack.md) | 1.7 | 5.5 | 7.6 | 5.2 | 5.1 |
| 1,300, with it | 1.8 | 4.4 | 6.4 | 7.9 | 4.0 |
| **1,300, with this fix** | 1.8 | 2.1 | 3.0 | 3.7 | 4.0 |
| 400, before the slack | 5.9 | 18.8 | 18.8 | 18.8 | 17.0 |
| 400, with it | 5.9 | 19.0 | 18.8 | 18.7 | 18.6 |
| **400, with this fix** | 5.9 | 8.1 | 10.8 | 14.2 | 17.7 |

The simulation ends 21 s after the fall, so waits near 19 s may have been longer.

**Cause.** The silence makes the round trip leap, which is taken for a longer route. For 2.5 s or more, the rules for a fall, a standing queue and a long backlog were then off, however long the queue grew. 0.8.0 has the same excuse.

**Fix.** The excuse ends once the counted queue is over 1.5 s.

**Also tried.** A bound of 1.5 s and one or two floors gave 8.8 and 9.1 s for the 8.1. One of 0.9 s and a floor gave 7.4, and was about equal elsewhere. The bound that was kept is the one that backlogs already have.

**Cost.** A route whose opening builds such a queue is refused for sooner. No test of routes or slow disks changed its result. `stress/route-grows` at 3,000 a second and `gray/replicas-slow-disks` held with and without it, in one run each.

**Still open.** A deep fall queues for long even with no silence, since each second before the first refusal leaves seven of work. **On real processes the fix has shown no gain.**
The links of `lab/repro/stress/deep-fall.sh` drop packets, which starts a limit whatever the route. These are its longest p90s, in seconds, with the whole cluster on two cores.

| Build | No stall | The followers stall for 140 ms | For 250 ms |
|---|---|---|---|
| 0.8.0 | 8.4 and 8.4 | | |
| Before this fix | 11.9 | 16.8 | 15.9 |
| With it | 9.5 | 18.8, with more elections | 10.0 |
| And with windows that a stale backlog keeps open | 7.6 and 10.2 | | |

In the second of those two runs, the p90 then stayed at 3 to 6 s to the end. That was not traced. With no fall the script holds.

**Test.** `TestAShortSilenceDoesNotExcuseTheFallThatItBegins`. `TestKnownAFallThatBeginsWithASilenceQueuesTooLong` is expected to fail.
