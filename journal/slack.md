# Admission refuses only what would miss its second

In use, in `internal/base/credit` (`slack.go`, `route.go`), `admit/queued.go` and `ledger/window`. It amends [the hopeful aim](hopeful-aim.md). One developer (a model) built and measured it.

## The problem

On machines at 100,000 checks a second, [most misses were refusals](slow-commits.md) at waits of 200 to 500 ms, and some named the coordinators' cores, which that driver does not meter.
Slow disks [cost half of a light load](bugs/slow-disks-refuse-a-light-load.md). A review had found seven parts that each guess whether a wait is a queue, and that one plain rule in their place does worse.

The simulation got a disk that syncs in groups, hosts that stall for 100 to 300 ms, a failover that moves a third of the load, callers that hedge, and windows of the real size.
`TestDrawnHerds` plays each draw with and without admission. Traces showed five causes.

| Cause | Cure |
|---|---|
| **Repeats counted as open work, but never as served.** Callers repeat what is late, so a wait of 465 ms was counted as a queue of 957, and the load as a rush | A claim leaves out the share that lately turned out repeats |
| **A coordinator's own bank overruled the leader** once its wait was 400 ms over the leader's last figure, which a failover leaves stale. A third of the load moving in looked like a rush. This was the `cores` | It counts only once its checks are late, and by the leader's own test of who is apart. It is named `backlog` |
| **A limit cut the queue to 60 or 180 ms,** at once or within 2 s. Each ms cut is 100 refusals | The slack: 700 ms, whichever rule began the limit, until the overload is steep or has lasted. And a rush counts only once the ledger has shown its rate |
| **Windows follow their own rates.** After a failover one coordinator waited 900 ms while others waited 190 | A window opens while its backlog is behind the others', and the leader sets no limit |
| **The window took a slow disk for a full link,** cut itself to one save, and so made the backlog that the bank then refused for | The leader judges that, from the round trips in the claims. A window has no ceiling while the leader sets no limit, and takes the leader's floor for its route |

The invariant is in `slack.go`: whichever rule began a limit, its budget is at least the ledger's capacity while the queue is within the slack.

## What each gains

Refused in a million, on the 16 draws that the design was tuned on. Each column adds to the one before, so they are not the gains of each part alone.

| Trouble | Before | Slack, the own bank, the rush | Windows that are behind, and repeats | Late with no admission |
|---|---|---|---|---|
| A failover | 2,077 | 805 | 6 | 42 to 548 |
| A failover in the leap | 2,289 | 0 | 10 | 13 |
| Stalls of 100 to 300 ms | 3,071 | 1,113 | 1,555 to 2,194 | 779 to 1,499 |
| A failover among such stalls | 8,365 | 5,243 | 5,433 | About 17,000 |
| Hosts that take 30%, and a failover | 20,319 | 13,929 | 13,381 to 17,583 | About 36,500 |

The refusals of the third row are nearly all in one draw, whose backlog did not drain in time. Leaving repeats out took a dip in the leap from about 3,500 to 1,540, by itself.

| Syncs of 300 ms: refused, over four seeds | 60 a second | 200 | 1,000 |
|---|---|---|---|
| Before | 2 to 16% | 32 to 44% | 54 to 61% |
| The leader's floor, and no ceiling without a limit | 1 to 2% | 8 to 12% | 30 to 41% |
| And a window that opens to that floor at once | 1 to 2% | 1 to 2% | 2 to 3% |

What is left is the first silence of 1.2 s, which nothing tells from a stall.

On eight machines an earlier form of this missed 0 in a million in `herd`, and 8,347 with 200 tenants, in one run each. The build before it missed 4,664 and 55,140, and other builds without it 0 to 38,858. So the hosts' noise is as large as the gain.
In the second run the leader refused nothing. 26,828 checks were late, and 7,759 asks were refused as `backlog`.
The whole `herd` then missed 949 in a million in one run, and no refusal named the ledger. It had the other changes to the ledger too.
`zone-returns` missed none, and `stress/slow-rush` held, in one run each. `stress/five-rush` broke, as it can without this.

## What failed

| Guess | What happened |
|---|---|
| Any window that is behind may open | The backlog moved onto the links, where repeats lengthen it. Refusals among stalls rose from 6,562 to 11,326. It opens only while its round trip is within 200 ms of the floor |
| A window opens at once for any leap of the floor | A route of 330 ms got a burst that cost an election. It takes a leap of 400 ms |
| Any leap counts, if the wait was under 100 ms before it | On hosts that stall, leap after leap excused a real fall for 3.5 s. A leap must now outrun the time since the last calm second |
| The slack shrinks only under a limit, as it did | The backlog of a pause stood at 416 to 586 ms after 4 s, for 300 allowed. It is spent from when a long queue stands |
| The slack lasts to 1.6 times the best service, with no look at the rise | A threefold rush had a p99 of up to 455 ms, for 300 |
| No slack only for as long as the link drops packets | Each cut ends the drops, so the slack came back at once. `stress/capacity-falls` had 8 and 11 slow seconds of 50. A drop now spends it all |
| Saves that are given up count as repeats | One run of that script had 30 slow seconds, and waits of 5 s. That this was the cause is a guess. Without it one run had 4, beside 11 for the earlier build at the same time, which alone had 2 |
| Delete the drain | No test of a whole cluster missed it. But behind a delay that grows to 450 ms with the load, the budget was still a fifth short after 9 s, and is back in 5 with it. It stays, and waits until the limit has refused as much as it will |
| A drain judges by the wait at its end | No better at a delay of 300 ms, and worse at 450 |

## Costs, and what is left

- An overload of up to about 1.7 times the capacity holds a queue of up to 700 ms for its first 3 s. One that lasts is held as before.
- A claim has up to five bytes more, from cluster version 5. Before that, a leap of over 400 ms is still taken for a queue.
- **It is not smaller.** The window no longer learns a route, but the bank's rules, its cut and its drain remain. Only the leap and the slack have one owner.
- A delay that grows smoothly with the load, by 300 ms at the peak, still holds a limit at three quarters of what fits. The simulation shows that, before and after.
- A dip in the leap that passes within a second is still refused in part, in about one draw of ten.
