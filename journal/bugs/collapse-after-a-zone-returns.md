# Verdicts collapse once a backlog is longer than callers wait

**Found by** a run of `herd` on 61 machines at 29b16a4b, and traced by a developer (a model). **Fixed** in two steps. The first, dd6e9816, was not enough. The lead (a model), who did not write it, read it and found no fault.
[The second](#the-second-fix) is 2d7821e3, and has had no second reader.

**How it showed.** From second 56, nine seconds after a zone's return, verdicts fell from 86,000 a second to 5,000, with 150,000 checks in flight. They rose to 19,000 for two seconds, stayed near 4,500 from second 63 to 77, and ended with a burst of 14,000 at second 79. The load had ended at 60. Submissions took up to 26 s.

## Cause

1. A caller waits 1.5 s for its save, and is then told to come back. Its next try goes to any coordinator. Among 21 that is seldom the one which has its save, so the check is judged and queued again.
2. Each coordinator sent its saves in order. Once that queue was longer than 1.5 s, it sent only saves whose callers had left. The tries of 150,000 callers kept it long with no new load.
3. Soon every save that was sent was a repeat. Repeats do not count for the client's window, so that fell to its least, 16 KiB a round trip. For 21 coordinators that is about 10,000 saves a second.
4. A check then ended only if it returned to a coordinator that it had tried, or once its challenge had under 15 s left and went first.

The run has no count of repeats or windows. So this rests on the code, and on a trial that shows the same shape.

**The leader's CPU did not hold it.** It used 4.8 cores only around second 61, and about 2 of 8 from second 63 to 77. The followers then used half a core each, and a coordinator 1.4. There was no election. No profile covers these seconds.

**What began it was not traced.** The returned replicas were reinstated at second 48, and verdicts rose for seven seconds after that. Admission had stopped refusing by second 53, while checks in flight grew from 24,000 to 81,000, mostly before their submissions. From about second 56, the hosts took 58% of one follower's machine and 25 to 35% of another's.

## The trial

`TestTrial` in d8c9414e, on the branch `collapse-trials`, has 21 real clients and one real replica in fake time. Callers behave as above, at the bytes of 86,000 saves a second, in saves of ten times the size. Admission stops at 150,000 in flight. Computing takes no time. Each figure is of one run.

In A, the round trip is 120 ms, and the link carries 30,000 a second for 8 s and then has no limit. In B it is 60 ms, and the link carries 9,000 for 3 s and then 70,000.

| | A: fewest verdicts a second on the narrow link | A: longest wait | B: longest wait |
|---|---|---|---|
| Before | 1,000 | 26.4 s | 19.7 s |
| Repeats keep the window from shrinking | 1,000 | 16.6 s | 12.7 s |
| Repeats count as saves for the window | 1,000 | 9.0 s | 12.7 s |
| A save goes last after 1 s | 13,000 | 8.6 s | 7.1 s |
| That, and repeats count | 11,000 | 8.7 s | 7.1 s |
| **A save goes last after 750 ms (kept)** | 25,000 | 8.0 s | 7.5 s |
| After 500 ms | 18,000, and 27,000 until the last second | 8.3 s | 7.4 s |

Before the fix, A stays at 10,000 repeats and 5,000 verdicts a second on an idle link, and rises to 15,000 when challenges have 15 s left, as the herd did. After a fall of 6 s at 60 ms, the longest wait was 5.9 s with 3 coordinators, 6.6 with 7 and 10.7 with 21. A bare pause of up to 4.5 s, before a ledger with no limit, ended with no collapse.

Counting repeats was not kept. It adds nothing to the fix here, and [has cost elections](admission-other-seeds.md).

## The first fix

A save that has waited 750 ms goes after its tenant's others, so the ledger serves callers that are still there. It still counts in the backlog that admission reads, and ends with its life of 5 s.

**Cost.** In a backlog, one that is overtaken waits longer than it did, though it had all but missed its second already.

**Tests.** `TestCallersThatSubmitAgainDoNotKeepABacklogAlive` and `TestAnOverdueSaveStaysInTheBacklogAndEndsWithItsLife`, with three planted bugs.

## With real coordinators

The question was whether whole clusters recover sooner. Two runs on a crowded machine could not tell: the coordinators lacked cores, and both collapsed, to 337 verdicts a second before and 145 after.

So each pair below ran in turn on one virtual machine of 8 cores. The scenario has one replica behind `ledger_mbit`, the verifiers of `thin-ledger`, and 1,200 checks a second for 45 s with `hold_seconds` 5. The replica is paused from second 16 to 21.

| Coordinators, link | Verdicts, before → after | Longest wait, s | Expired | Stolen, % |
|---|---|---|---|---|
| 12, 12 Mbit/s | 21,297 → 27,212 | 22.6 → 19.1 | 0 → 0 | 3, 1 |
| | 19,652 → 29,880 | 25.4 → 19.6 | 0 → 0 | 1, 1 |
| | 21,163 → 20,491 | 33.6 → 26.8 | 74 → 16 | 5, 5 |
| 3, 12 Mbit/s | 37,476 → 40,334 | 12.6 → 11.0 | 0 → 0 | 19, 21 |
| | 37,737 → 42,819 | 11.4 → 10.9 | 0 → 0 | 2, 9 |
| 12, 8 Mbit/s | 15,736 → 11,861 | 33.0 → 36.6 | 80 → 739 | 1, 6 |
| | 5,404, none confirmed → 6,701 | 43.3 → 40.3 | 3,240 → 2,080 | 46, 42 |
| | 10,997 → 15,053 | 34.1 → 25.1 | 1,935 → 0 | 30, 31 |
| | 14,239 → 11,632 | 34.7 → 36.0 | 341 → 952 | 1, 6 |
| | 10,894 → 11,719 | 37.2 → 36.8 | 456 → 1,362 | 6, 9 |
| | 10,443 → 13,897 | 36.6 → 36.3 | 2,350 → 1,383 | 4, 1 |
| | 13,223 → 14,250 | 36.7 → 39.1 | 3,169 → 2,821 | 11, 8 |
| | 13,893 → 12,745 | 34.7 → 35.6 | 397 → 994 | 2, 12 |
| | 6,109 → 12,907 | 29.6 → 35.9 | 610 → 2,680 | 26, 15 |
| | 13,822 → 10,306 | 30.7 → 36.7 | 288 → 3,727 | 6, 25 |
| | 12,652 → 12,990 | 37.9 → 34.2 | 2,829 → 350 | 4, 0 |

At 12 Mbit/s it helps, and far less than in the trial. **At 8 Mbit/s, which cannot carry the load, both collapse before the pause, and challenges expire.** In 9 of those 11 pairs, more expired in the run that lost more to its host. So they show neither a gain nor a loss.
By reading, the queue is then on the link, whose buffer is deep, and no order of sending can help once a round trip nears 1.5 s.

## The pause at the cut

It was not traced. These are the logs' times after the cut, which took the leader and one follower.

| Second | |
|---|---|
| 0.6 | The old leader steps down |
| 1.2 | replica-2 leads in term 6. Terms 4 and 5 had no leader |
| 1.2 to 2.7 | No verdict. For about the first second of that, the new leader's machine is nearly idle |
| 3.6 | It hands over, since its cost is 226 ms against 52. replica-3 leads 0.1 s later, and stays |
| 4.2 | The two lost replicas are suspended |

So most of the pause came after the election. That fits a survivor that was behind, since all three were needed. It also fits a starved first follower. Both of those, and the terms with no leader, [have since been worked on](../no-spare.md). The slow end, until second 42, had 120,000 checks in flight, and may be the collapse above.

## The second fix

New metrics showed three more causes, on real processes. The scenario is the one above at half its size: 12 coordinators, 600 checks a second, and 4 Mbit/s, which carries about 500 saves a second.

1. **The backlog was on the link.** Twelve least windows alone are half a second of it, and the windows followed the queue that they made. At a round trip of 1.5 s, 226 first saves a second gave no verdict at all.
   A [ceiling](../../internal/ledger/window/ceiling.go) now cuts the window once every answer of a round has taken 400 ms more than the route. With 21 clients on a modelled link, the longest round trip fell from 5 to 12 s to under 0.5 s, at full use.
2. **Saves whose callers had left were still sent.** Clients shun a coordinator that says `unavailable`, so most coordinators had only such saves, and going last held none back. Those near expiry never went last, and dead ones stayed for 20 s.
   The coordinator now tells its [outbox](../../internal/ledger/outbox.go) until when each save is awaited. One with under two round trips left is parked. It is sent if its caller returns, and given up 600 ms after that caller left.
3. **A verdict waited for its whole batch.** Once a backlog is reordered, one save that is held back makes the others' callers miss their answers, and each of those comes back as a repeat. The first fix had brought this in. Results are now passed on in parts.

### Each change by itself

The runs shared four cores with the lab, and those were 80 to 95% busy in the backlog. Hosts took 0%, and 3% in one run. "First saves" is the mean over the seconds with a backlog, outside the pause.
The switches are in 4ce02b37, on the branch `collapse-trials-3`. All of its rows also have the sifting that ends dead saves on time and puts expiring ones last, and some later changes to admission. Those were not run alone.

| 4 Mbit/s | Verdicts | Longest wait, s | Challenges with a verdict | First saves a second | Repeats among saves |
|---|---|---|---|---|---|
| Before | 4,198 and 5,223 | 52.8 and 47.4 | 51 and 59% | 129 | 63% |
| Results in parts, alone | 6,962 | 46.3 | 87% | 146 | 63% |
| Parking alone | 7,626 | 41.8 | 91% | 177 | 48% |
| The ceiling alone | 9,949 | 22.6 | 100% | 227 | 45% |
| The ceiling and parking | 12,522 | 23.2 | 100% | 287 | 27% |
| **All three (kept)** | 13,529 and 13,337 | 13.7 and 14.2 | 100% | 357 and 373 | 15 and 13% |
| Those, and no hedges after an `everywhere` | 12,739 | 13.3 | 100% | 353 | 15% |
| That, and a repeat returns to its coordinator | 14,058 | 14.2 | 100% | 373 | 10% |

At 6 Mbit/s, in one pair, verdicts rose from 7,763 to 20,267, and the longest wait fell from 30.4 to 13.6 s.

**The wrong guess was that repeats must be steered.** For that trial a late submission got `unavailable` with `everywhere`, and the Go client then came back to the same coordinator without shunning it.
It saved a sixth of the coordinators' CPU in that run, and no wait. It would change the API and three libraries, and do nothing for plain HTTP or one URL. So it was not kept, and the clients are unchanged.

### What failed

All but the first and the last are in da2030e1, on the branch `collapse-trials-2`, though the ceiling changed a little between them. Each ran once. None passed results on in parts.

| Trial | Verdicts | Longest wait, s | |
|---|---|---|---|
| Give up after 2.1 s with no parking, under a first ceiling | 5,749 | 37.2 | Hopeless saves still filled the link, and the ceiling took their queue for the route |
| Park at one round trip, under a ceiling that is set anew each round | 12,925 | 22.7 | That ceiling starves a client behind others' queue, and on a route that has grown by 300 ms |
| That, with no hedges after an `everywhere` | 13,614 | 19.2 | |
| That, with repeats that return instead | 12,382 | 20.0 | |
| The oldest challenge first in any backlog | 9,112 | 25.6 | |
| That, with both changes to the client | 12,555 | 21.3 | |
| End the ceiling when the rate halves or doubles | 12,257 | 21.0 | A small client's rate is noisy, so the round trip swung from 0.3 to 0.8 s |

Counting repeats for the window was not needed. Once they are few, it does not fall to its least.

### What it costs

- A save that a backlog gives up is judged again at its caller's next try.
- On a route that has grown by 200 to 400 ms since the client began, a ceiling cuts too deep, and rises by a sixteenth a round. A modelled full link at 300 ms then carried 91%.
- A route that grows by over 400 ms carries less for three rounds.

### Other runs

| Run, on four cores | Result |
|---|---|
| The drill `rush`, twice | It held. The worst second had 688 and 647 verdicts, and the median 764 and 842 |
| `thin-ledger` at an eighth of its load and link, once | Every challenge got a verdict. At the peak a submission took 173 ms at most. It was not run before the fix |
| `failover --scale 0.1`, before and after | 1,194 and 1,110 missed, of 39,599. A killed coordinator cost none in either |
| A route between replicas that grows to 202 ms | Asks are refused with the ceiling (4,862), without it (11,746 and 5,368), and with no save going last (5,806 and 5,578). So the cause is elsewhere |

[`herd`](../where-the-time-goes.md#the-fourth-question) was then played once, at 899d2b1c, and did not collapse. That commit has other fixes too, and no long backlog came, so the run does not show this one's share.

## What is left

- **Admitted checks still wait up to 14 s** in this scenario, where the aim is 2. The pause is 5 s of that. The rest is a backlog that is served at about the link's rate: admission let in 600 slow provers a second, twice in a run, with no limit until their saves queued.
  The forecast drops its limit once the demand is little over the capacity. `TestKnownSlowProversJustOverAThinLinkQueue` shows that in the simulation, with waits of 4.3 s, and of 8.9 s with the pause.
- A check that is overtaken in one try has no better place in its next, until its challenge has 15 s left.
- Refusals of a lapsed lease are tried at other coordinators at once, so during the pause `unavailable` reached 7,000 a second.
- `pauses` and `lab/known/capacity-falls.sh` were not run with the fix.
