# Verdicts collapse once a backlog is longer than callers wait

**Found by** a run of `herd` on 61 machines at 29b16a4b, and traced by a developer (a model). **Partly fixed in dd6e9816.** No second reader has seen the fix, and `herd` has not been run with it.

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

## Fix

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

## What to do next

1. Run `herd` with the fix, and record each second's first saves, repeats, windows and followers' lag. Run `thin-ledger` and `lab/known/capacity-falls.sh` too, which have not been run with it.
2. Have a repeat return to the coordinator that has its save. `issued.take` in the Go client forgets that on purpose, so a check is judged and sent once for each try. This is the part that should help on a full link. It was not built.
3. If all that is in flight has been saved while its callers were away, the window can still fall to its least. Counting repeats would cure that, if it can be made safe for thin links.
