# The window's ceiling takes a delay for a queue

- **Found by** a tester (a model), in [a second reading](../saves-second-reading.md) of 2d7821e3. **Open, and new in 0.8.0.** It loses nothing, and no answer is wrong.
- **Shows:** the round trip to the ledger keeps crossing 400 ms over the shortest that a coordinator has seen. Saves then fall to a trickle for as long as that lasts, though no link is full.
  At 100 to 400 ms over, one stall can hold saves back for several seconds.
- **Cause:** [the ceiling](../../internal/ledger/window/ceiling.go) knows the route only as that shortest round trip. Each crossing halves it again, from a rate that the last cut has lowered, and between crossings it rises by a sixteenth a round.
  It learns a longer route only from four deep rounds in a row, and one round under 400 ms begins that count again.
- **Way out:** restart the coordinator while the delay lasts, so that it takes that for the route. That follows from the code, and was not tried.
- **Tests:** `TestKnownARouteThatWandersStarvesSaves` and `TestKnownAStallOnALongerRouteHoldsSavesBackForSeconds`.

## On real processes

The lab ran two coordinators, three replicas and 410 checks a second, on four cores of a busy machine. Each pair ran once, side by side. All four promises held in every run.

| Fault | 0.7.0: missed in a million, and the longest submission | 0.8.0 |
|---|---|---|
| For 26 s the coordinators' links add 370 and 440 ms in turn, for a second each | 0, and 0.9 s | **675,125, and 23 s** |
| Saves take about 280 ms, and all replicas pause for 1 s | 76,121, and 1.3 s | 35,472, and 1.4 s |

So the stall has shown only in fake time. A run of 0.8.0 with 375 ms and a jitter of 40 for each packet missed 1,071, so the delay must hold for whole rounds.

**A route that leaps to 1.2 s is another bug, which 0.7.0 has too.** With 400 ms added to all that replicas send, for 22 s, 0.7.0 refused 6,734 asks and 0.8.0 refused 7,171. Some submissions waited 22 s in both.
Without the ceiling 6,486 were refused, and without parking 6,688. It was not traced, but [has a test](route-grows.md#a-route-of-over-a-second). In a longer run the refusals ended after about 23 s.

## What was tried

These are in e2971869, on the branch `reader-trials`. Each ran once in fake time, with a real ledger and client, a load that fits, and no admission. The figures are saves whose callers would have left.

| Change | 370 and 440 ms in turn, of 15,000 | The same, from 440 | A stall at 250 ms, of 25,000 | `TestManyClients…` |
|---|---|---|---|---|
| Before 2d7821e3 | 0 | | 0 | |
| None | 11,180 | 13,570 | 3,094 | Passes |
| A cut is in vain unless the wait falls by 100 ms | 0 | | 576 | Fails |
| It rises by half once four rises have not lengthened the wait | 11,064 | | 1,195 | Passes |
| It takes the wait for the route after five such rises | 11,632 | | 363 | Passes |
| The route follows a wait that is steady for 2 s, while the window has room | 11,642 | | 0 | Passes |
| It ends once it has fallen to a third at the same wait, with the rise by half | 416 | | 1,198 | Fails |
| It ends once it has fallen to an eighth at the same wait | 2,263 | 5,662 | 3,082 | Passes |
| None is set unless the window was full | 0 | 13,044 | 561 | Passes |

The stall's figure depends on where in a round it falls: with no change, about a quarter of the plays lose a sixth as many. An election on a route of 120 ms lost 154 and 2,412 with no change, and up to 7,255 in other trials.
The steady wait also did best in admission's simulation (`-run Draws -draws 12 -seed 1001`): refusals after a dip fell from 13,213 in a million to 9,633.

None was kept, since none cures the wandering route, and none has met [the collapse](collapse-after-a-zone-returns.md) on real processes.
**What stands in the way:** one of 21 clients on a full link also sees a wait that wanders around 400 ms, and that its own cut hardly moves. Only the leader sees all of the load, so its grant may have to say whether the wait is a queue.
