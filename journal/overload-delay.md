# Delay is not load

The winner below kept its budget, but [its test for when to begin refusing was later replaced](onset.md).

## The design that was replaced

Release 0.3.0 ([its journal](overload.md)) inferred a queue from a save's round trip, less a remembered distance. These were its mechanisms.

| | Mechanism | Constants |
|---|---|---|
| 1 | A budget from the capacity shown, less a term that drains the queue | `target`, `drain`, `leastTarget`, `gain`, `shareGain`, `floor`, `calm` |
| 2 | Probing for capacity while there is no queue | `rise` |
| 3 | Three kinds of resource, each with a step, a tolerance and a patience | Nine numbers, and four times the tolerance for overload |
| 4 | A pace that follows the time from ask to submission | `halfPace`, `lagChecks`, `longestLag` |
| 5 | Patience for a backlog that shrinks | `shrinking`, `pauseEdges` |
| 6 | Patience for cold connections after a pause | `warmTrips`, and three steps for a pause |
| 7 | No patience after a stall or a start | |
| 8 | Refusing everything in a stall | `LongestPause` |
| 9 | Max-min shares, with a bucket for each tenant and resource | `burst`, `leastBurst`, `demandHalfLife`, and three thresholds |
| 10 | A window of bytes, sized by the distance | `slack`, `least`, `kept`, `requestBytes` |
| 11 | A share of other coordinators' windows on a takeover | `rateSpan`, `usualSave` |
| 12 | An exchange of readings through the leader, and their sum | `loadEvery` |
| 13 | A distance worked out from pings and syncs | `longestDistance` |
| 14 | The leader's own estimate of the saves' queue, for reads | `queueSpan` |
| 15 | A rate for reads | `Every`, `tolerated`, `leastRate`, `guaranteed`, `usualRate`, `calmSteps`, `burst`, `turn`, `leastPage`, and two gains |
| 16 | An estimate of the requests that the kernel holds | `slice`, `unreadLife`, `judging` |
| 17 | Limits on subjects, and on addresses that repeat | `subjectSets`, `subjectWays`, `subjectBurst`, `slowestSubjectRate`, `repeatStep`, `retrySpread` |

On 23 machines at 18,000 checks a second, 60 ms more on all that replicas send cut it to under 500 verdicts a second. The window shrank to 32 kB a round trip,
and the limiter took what it had admitted for the capacity. One verifier that read as full cut a region to 19%. The simulation had no delay, jitter or loss, so it saw none of this.

## The candidates

A round trip cannot tell a queue from a longer route, and the ledger's queue often has no owner: it is in a switch's buffer, or in TCP's. Three designs were built on one limiter.

- **Owned queues** (30380f0, "Try admission by the queues that a coordinator owns"). Only the wait for a core and the wait in the outbox count.
- **A bound on work in flight** (19ebdc1, "Try admission by a bound on the work in flight"). It shrinks only while that shortens the wait.
- **The growth of the wait** (4940f0f, "Go back to admission by the growth of the wait"). A longer route raises the wait at once, and a queue raises it bit by bit. Refusing goes on only while the wait falls.

Each cell is the worst of five seeds in the simulation, from `TestCandidatesCompared` at those commits. The first four columns are the share of 18,000 asks a second that were served, on links that could carry them all.
The others are the worst second as a share of the capacity, and the p99 in ms, at three times the capacity.

| | 60 ms longer | 200 ms for one coordinator | 80 ms of jitter | 1% lost | A thin link | The same, 80 ms away | One core |
|---|---|---|---|---|---|---|---|
| Owned queues | 96.2% | 99.3% | 94.9% | 100% | 70%, 1,386, and 3 elections | 96%, 1,148 | 92%, 55 |
| A bound | 70.7% | 94.7% | 47.4% | 99.3% | 96%, 219 | 37%, 138 | 95%, 179 |
| **Growth** | 100% | 100% | 100% | 100% | 96%, 202 | 94%, 218 | 93%, 71 |

Owned queues fail both ways. A window that follows a longer route also follows a queue in the network, so the outbox is empty when the link is full, and full while the window opens.
The bound must refuse to learn anything, and jitter makes it try again and again. The two losers had far less tuning than the winner, so the table overstates the gap.

## What each part is for

| Part | Without it |
|---|---|
| The least wait of a reading, and not the mean | Loss and hiccups look like queues |
| A rise counts for at most half a step | A longer route looks like growth |
| Growth counts only under more load than was lately carried | TCP's ramp after a longer route is refused, which keeps its window small |
| A wait that stands high is tested after 1.8 s | The backlog of a pause stays for good at a load near the capacity |
| Refusals that did not shorten the wait are undone | A false alarm costs seconds |
| A quick climb back to what was carried | On real links the budget took over 10 s to return from 4,000 to 18,000 |
| Asks are compared with arrivals | Challenges that are abandoned, or submitted elsewhere, pass for spare capacity |
| The window grows by 40 ms a round, ignores repeats, and starts small for a new leader | A backlog reached the link in one burst, and each election caused the next |
| A verifier is limited at 97% busy | Limited only once it turned provers away, it gave 12,761 `too_few_verifiers` in 85,000 verdicts |

## On real links

These are runs of `gameday` at 18,000 a second on 23 machines, once each. Each fault lasted 14 s, and hit all that replicas send. Cells are verdicts a second during the fault.

| | 60 ms longer | 10 ms longer, and 1% lost | 50 ms of jitter |
|---|---|---|---|
| 0.3.0 | 160 to 470 | 900 | Not run |
| The first version | 3,400 to 14,900 | All | 7,100 to 18,000 |
| With fresh connections, and time for a steady load | All but 62 asks, at a p50 of 195 ms for submitting from 2 s in | All, at 42 ms | All, at 151 ms |

The last row has two changes, whose gains were not measured apart. Its confirmed share was 84 to 98% from 23 to 50 s, which began before the first fault, and was not explained.

On one crowded machine, at a tenth to a half of the scenarios' rates, `zones` refused none of 45,319 asks. `long-links` refused none of 64,793 at a load average of 55. At 150 it refused 1.6%, all for verifiers
that were starved. `thin-ledger` at over twice its capacity held 1,630 to 1,750 verdicts a second with a p99 of 160 to 220 ms, apart from one dip of two seconds.
That machine could not show the confirmed share under overload, or compare tails with 0.2.0.

## What went wrong on the way

- **The simulation had no TCP.** The first version held 60 ms and jitter there, and through the lab's proxies. On 23 machines it held 1% loss, but after 60 ms or jitter it served 4,000 to 8,000 a second for ten seconds.
  The connections carried too little for their new round trip, so the backlog was real. Links now move to fresh connections, a steady load is given time, and the simulation has a window that must open.
- A window of twice the round trip caused elections after every stall. Opening it only as answers came did not help, since answers come in clumps.
- Taking the capacity only when the wait moved chose the highest of noisy readings, and queues reached 2 s. It is now followed throughout a drain.
- Sizing the cut by the saves that are open, and not by the wait, was too noisy where nine coordinators share a link.
- After a stall every coordinator began limited, even one that had no backlog. A zone that returned cost 800 refusals in a second.

## What is left

- **A fall in capacity under a steady load looks like a longer route** for 1.8 s. In the simulation a link that narrowed to 44% of the load gave waits of 3.4 s, once. This is the price of refusing nothing during TCP's ramp.
- A load less than a quarter over the capacity queues for up to 620 ms, once, before it is limited.
- The queue now rises and falls. At three times the capacity the simulated p99 is 170 to 230 ms, where the old design held a steady queue of under 150.
- **It is hardly smaller.** The exchange of readings, the distance, and the shares of windows are gone. `admit`, `meter`, `window` and the exchange went from 869 lines to about 840, and the numbers in them, other than 0 and 1, from 51 to 57. The aim was half.
- The subjects' table keeps its own bucket of 16 bytes. A `rate.Limiter` in each cell would take over 20 MiB.

## What the tests no longer require

The simulation's limit for a rush's p99 went from 150 to 300 ms, and now includes the onset. A pause's backlog may last 4.3 s, where it had 2.3. A route that grows during a rush
must serve only 80% in each second. The test that a queue of seconds is limited at once was removed. Three of five other seeds fail some assertions.
[The runs on separate machines](performance-0.4.0.md) came later.
