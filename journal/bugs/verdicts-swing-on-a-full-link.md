# Verdicts swing on a full link

**Found by** the outside check's drill `rush`, which asks that every second have half the verdicts of the median one. It failed 2 runs of 9. **Fixed,** with the drill unchanged.

**How it showed.** On a link of about 1 MB/s, seconds had from 240 to 1,100 verdicts. No verdict was lost or wrong.

**Cause.** Audit reads took the link. Their throttle goes by how late the coordinators' saves are, and a coordinator reported the least wait of any save in 200 ms.
A repeated submission needs only a heartbeat, which overtakes the entries' queue. So one repeat in each report hid a queue of any length.
In a trace of the leader, saves waited 840 ms while the throttle saw 17. It then doubled the reads' rate every 100 ms. Pings saw no queue either, since the link gives each connection its turn.
Admission's own reading had the same hole: it swung between 31 and 400 ms under a growing queue.

**Fix.** Only first saves count towards a wait. `TestARepeatDoesNotHideTheQueueOfSaves` guards it.

| Two drills at once on four cores | Before | After |
|---|---|---|
| Runs that failed | 3 of 6 | 0 of 14 |
| Most that reads took in a second, kB, in two runs | 708 and 867 | 204 and 294 |

Four of the 14 had only this fix. Ten were on 0e3b5835, beside other tests on the same cores, and their worst seconds had 63 to 94% of the median.
Four more passed on 83ecd707, one at a time beside the whole of CI, with 59 to 85%.
Four drills at once overloaded those cores, and all failed before the fix. That was not repeated.

**The wrong guess** was that the leader changed between [the chain](../chain.md) and branches. It does, after 2, 4 and 8 s, and each trial adds 200 to 500 ms to the queue. But the seconds with under half of the verdicts had no trial in them.
Staying in the chain for 32 s had been tried for that guess, and still swung from 247 to 854.
