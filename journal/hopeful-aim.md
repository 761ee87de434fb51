# Admission aims at a longer queue while the load may fit

In use, in `internal/base/credit`. It amends [the counted queue](counted-queue.md) and [its cures for hosts that stall](jitter.md). One developer (a model) built and measured it.

## The problem

In the whole `herd`, [1.65 million asks were refused beside half-idle replicas](bugs/limit-outlasts-the-leap.md). Two cures made the simulation's tests return in a second or two, but those tests had fixed, mild hosts.
So `TestDraws` draws each herd from a seed: hosts that take up to 30%, commits that stall for up to 45% of the time, provers of up to 0.4 s, saves that slow by up to 120 ms with the load, and 1.2 to 1.6 times the needed capacity.
It showed four faults. All come from one fact: **a loaded ledger takes 50 to 150 ms longer than an idle one with no queue at all, and the budget aimed at 60.**

| Fault | Cure |
|---|---|
| Any budget holds still, or falls, until a drain has found the floor | The leader aims at 180 ms, unless the demand is near twice the best service |
| A lifted limit came back after 1.5 s, again and again, since the wait was 60 ms over the idle floor | Only a wait that has risen since the demand began to fit brings it back |
| The capacity followed a backlog's end down, where only repeats are served. `recovery.go` put that right, but only after a full stall | Only a queue that is fed lowers the capacity. `recovery.go` is deleted |
| With so low a capacity, the usual challenges that are out passed for slow provers'. That was found by reading, and may be why the herd stood at 19,000 for 3 s | They are measured against the best service of the last minute or so |

**It is not smaller.** One rule went, two came, and the package has about 70 more lines. Deleting the climb was tried too, and its tests then failed.

## On new seeds

The design was tuned on 12 draws of each kind. These are 24 others, played once it was done: `go test ./internal/coordinator/admit -run Draws -draws 24 -seed 1001`.
Each cell is asks in a million: before (13ac4c6a), and after (f3d3fea2). A check is late after a second.

| Trouble | Refused | Late | Refused from 1 s after its end | The same, with [the window's ceiling](bugs/collapse-after-a-zone-returns.md) |
|---|---|---|---|---|
| A slow leader in the leap | 50,241, 42,458 | 61,009, 59,919 | 16,480, **1,611** | 9,897 |
| A stall of 1 to 2.7 s, and a slow leader | 225,544, 199,768 | 85,749, 83,269 | 90,514, **30,210** | 30,210 |
| Half of the capacity for 1 to 4 s | 33,307, 30,534 | 29,248, 26,898 | 9,826, **857** | 13,966 |
| A failover | 1,751, 572 | 27,662, 27,709 | 3,321, 815 | 709 |

**Most of what is missed falls within the trouble,** where the ledger really is short, so the totals gain only 4 to 10%. After a stall its backlog takes over a second.

**The cost.** A lasting overload of under twice the capacity waits 120 ms longer. In the draws its median p99 rose from 762 to 801 ms, and it was served 87.5% of the link for 86.0.

**The last column is open.** The ceiling landed in the same hour, and takes back most of the gain in two rows. A round that met a stall sets it too low, and it then rises by a sixteenth a round.
Waiting for two deep rounds, rising by a quarter and doubling sooner brought the dip to 5,034, 6,418 and 4,225, but each fails the ceiling's own test. The run on machines did not show it.

## What each part gains

These are the 12 tuning draws, refused from 1 s after the end. The parts were added in turn, and only the marked rows were taken out again by themselves.

| Design | Leap | Stall | Dip | Late in a lasting overload |
|---|---|---|---|---|
| Before | 14,350 | 70,212 | 11,512 | 29,884 |
| The aim, with no recovery | 9,145 | 107,606 | 6,743 | 64,849 |
| And the rule for a limit's return, and a capacity that falls slowly | 7,593 | 75,250 | 2,960 | 27,608 |
| Only a fed queue lowers it | 158 | 22,745 | 0 | 57,994 |
| Taken out: any queue does | 272 | 45,924 | 0 | 53,532 |
| A burst after a hiccup does not raise it (kept) | 158 | 24,022 | 0 | 33,042 |

## What failed

The trials are 06b828a6, on the branch `aim-trials`.

| Guess | What happened |
|---|---|
| A wait that stays under the aim for a feedback delay is the floor | A real queue that rises slowly looks the same. The floor climbed to 620 ms |
| A drain must empty the longer queue | It refused 30% for 1.4 s of a load that almost fitted. The old short cut is enough to see whether the wait follows |
| An aim that grows while no queue comes can replace the climb | A flood's p99 was 212 to 320 ms, for 154 to 230 allowed |
| The capacity may creep back to the best while the queue is short | It gained a sixth after a stall, and after a fall to a tenth p99 was 1.9 s |
| A first queue of 800 ms, for 600, lets more dips pass | A failover had 198 refused for 521, and the other totals moved by under 2%. What is not refused is late |

## On machines

The whole `herd` was played once with 899d2b1c, which also had the cures of the collapse and of the chain. [Its table](where-the-time-goes.md) has the figures.
About 64,000 asks were refused as `ledger`, where it was 1.65 million, and none through the zone's loss and return. Both limits met commits of 120 to 280 ms, and ended within 2 s of them.
In the leap, half of the coordinators held backlogs of 1.4 to 2 s while the others had none, since a window follows its own rate. Their clients moved. That unfairness was not studied.

## A route that grows

**Found by** a tester (a model). Under 6,000 checks a second, the replicas' round trip grows from 2 to 202 ms. The ledger then serves a third to two thirds of the load for 1 to 1.5 s, until new connections carry it.
That is just what a fall looks like. 0.7.0 believed one only after 2 s, and so let real ones wait for longer.

What differs is the start: a route raises the wait in one leap, and a queue step by step. So a leap of 100 to 400 ms after a calm second becomes the floor, and no fall is believed for 2.5 s.

| Real processes on three cores. Every run | Asks refused |
|---|---|
| 0.7.0 | 43. The tester's two runs had none |
| Before | 1,790. The tester's had 4,506 to 27,543 |
| Without the window's ceiling | 3,869 |
| A first queue of 800 ms | 4,237 |
| One of 900 ms, and a later limit while 60% is still served (cb8ad7b2, on `aim-trials-2`) | 210, 7,141 |
| The leap, excused for 12 of its round trips, but not from the rule on backlogs | 4,381, 0, 1,078 |
| The leap, excused for 2.5 s (kept) | 0, 293, 0 |

**It is not always cured.** In the run with 293 the leader set no limit, so a coordinator's own bank did. A ledger that is never calm, or whose wait rises over several steps, is not excused either.
The cost: a real fall that begins with such a leap is refused up to 2 s later. That was not measured.

## What stands in the way

- A deficit that lasts is either refused or late, and both are misses. The first limit in the herd is now the ledger's slow seconds.
- The bank has more rules than anybody can hold in mind, and [its tests fail with other seeds](bugs/admission-other-seeds.md) as often as before.
- [A fall to a third](bugs/capacity-falls.md#in-080) and [slow provers](bugs/slow-rush.md#in-080) have their own entries.
- On machines whose hosts took 41 to 66%, the ledger's driver was later [held to 33,000 a second for 13 s](ledger-on-machines.md), where they could save over twice that. It was not traced.

## The drill

`rush` is unchanged. On 37d455ed, alone on three cores, it held in three runs of three, whose worst seconds had 82 to 87% of the median's verdicts.
Two earlier runs on 3e5b96cb both failed, with seconds of under half. They shared three cores with each other and with the compiler, and a refusal took 160 to 220 ms at the median, where it takes 2. They were not repeated in that way.
