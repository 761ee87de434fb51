# The window's ceiling takes a delay for a queue

- **Found by** a tester (a model), in [a second reading](../saves-second-reading.md) of 2d7821e3. **Fixed** in 0.9.0, where [the leader says whether the wait is a queue](../slack.md). This page has 0.8.0's partial fix, of which the steady wait is deleted. It loses nothing, and no answer is wrong.
- **Showed:** the round trip to the ledger kept crossing 400 ms over the shortest that a coordinator had seen. Saves then fell to a trickle for as long as that lasted, though no link was full.
  At 100 to 400 ms over, one stall could hold saves back for several seconds.
- **Cause:** [the ceiling](../../internal/ledger/window/ceiling.go) knew the route only as that shortest round trip. Each crossing halved it again, from a rate that the last cut had lowered, and between crossings it rose by a sixteenth a round.
  It learnt a longer route only from four deep rounds in a row, and one round under 400 ms began that count again.
- **Fix:** no ceiling is set unless the window was full. A wait that is steady for 2 s, while the window has room, becomes the route. And a cut from 32 KiB or more is in vain unless the wait falls by 100 ms.
- **Tests:** `internal/ledger/ceiling_test.go`. They run admission beside the client, as a coordinator does.

## On real processes

The lab ran two coordinators, three replicas and 410 checks a second, on two to four cores of a busy machine, whose stolen share was not noted. Each ran once. All four promises held in every run.

| Fault | 0.7.0: missed in a million, and the longest submission | Before the fix | With it |
|---|---|---|---|
| For 26 s the coordinators' links add 370 and 440 ms in turn, for a second each | 0, and 0.9 s | **675,125, and 23 s** | 0, and 0.9 s |
| The same, from 440 | 41,986, and 2.0 s | **731,198, and 25 s** | **182,940, and 4.5 s** |
| Saves take about 280 ms, and all replicas pause for 1 s | 76,121, and 1.3 s | 35,472, and 1.4 s | 39,376, and 1.3 s |

In [the collapse's scenario](collapse-after-a-zone-returns.md#the-second-fix), at 4 Mbit/s, every challenge still got a verdict. There were 13,395, and the longest wait was 14.7 s. Two runs without the fix had 12,129 and 12,002, and 13.6 and 14.0 s.

So the stall has shown only in fake time. A run before the fix with 375 ms and a jitter of 40 for each packet missed 1,071, so the delay must hold for whole rounds.

**A route that leaps to 1.2 s is another bug, which 0.7.0 has too.** With 400 ms added to all that replicas send, for 22 s, 0.7.0 refused 6,734 asks and the code before the fix 7,171. With it 5,790 were. Some submissions waited 22 s in all three.
Without the ceiling 6,486 were refused, and without parking 6,688. It was not traced, but [has a test](route-grows.md#a-route-of-over-a-second). In a longer run the refusals ended after about 23 s.

## What was tried

These are in 869efecc, on the branch `reader-trials`. Each ran once in fake time, with a real ledger and client, a load that fits, and no admission. The figures are saves whose callers would have left.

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
| That, and it ends once the rate has fallen to a third, a quarter or a sixth | 0 | About 830 | Mostly 3,090 | Fails |
| The full window, the steady wait, and an end at a sixteenth of the rate | 0 | 3,763 and 4,682 | 0 | Passes |
| The full window, the steady wait, and cuts from 16 KiB that are in vain (not committed) | 0 | 427 | 0 | Fails |

The end at a sixteenth was built, and dropped: on real processes it missed 38,060 and 0 from 370 ms, but 610,360 from 440. The kept fix is the last row with 32 KiB. That bound was chosen to pass `TestManyClients…`, and 3 to 30 modelled clients on six links then waited as long as before.

The stall's figure depends on where in a round it falls: with no change, about a quarter of the plays lose a sixth as many. An election on a route of 120 ms lost 154 and 2,412 with no change, and up to 7,255 in other trials.
The steady wait also did best in admission's simulation (`-run Draws -draws 12 -seed 1001`): refusals after a dip fell from 13,213 in a million to 9,633.

## What was left in 0.8.0

- A route that leaps by over 400 ms fills the window, and the ceiling then starves saves for about four rounds. That is the second row of the lab's table.
- A coordinator with under 32 KiB open can still lower its ceiling again and again, if its window fills on a route that wanders. That follows from the code, and was not played.
- A queue that stands for 2 s under 400 ms, while windows have room, is now taken for the route. The ceiling then begins that much later, until a shorter wait is seen.
- With 21 or 30 modelled clients on 200 KB/s, waits reach 3 to 6 s, with or without the fix.

One of many clients on a full link also sees a wait that wanders around 400 ms, and that its own cut hardly moves. Only the leader sees all of the load, so its grant may have to say whether the wait is a queue.
