# Guards that stopped a healthy service

## The problem

A tester (a model) played an ordinary year on 0.7.0, and four guards misfired. Each script was run again before any change, and all still broke.
The figures are single runs on three crowded cores. The host's stolen share was not recorded.

| Script | Before | After |
|---|---|---|
| Ten verifiers are enrolled beside nine, and the power is cut | Nothing is served until `--without-witness` | Checks return in 3.7 s |
| A replacement replica has joined and not started, and the power is cut | Nothing is served until it starts | 2.7 s |
| The delay from two of five verifiers rises by 2 ms a second | 764 of 1,995 checks unconfirmed | 0 of 1,685 |
| From all five, by 2 to 10 ms a second | 778 of 2,201 | 0 of 1,729 |
| 900 listed changes, a bucket that takes 50 ms, and a power cut | No check for 13.9 s | 1.5 s |
| Two of three replicas and a coordinator restart | A purge waits for `take-archive` | It ends by itself |

The script with a planned coordinator also broke, but so did its control. Planned coordinators stopped counting when [their proof went](committed-is-final.md).
It restarts a replica just as a silent one is being [suspended](suspended-voters.md), 4 s after its death. With the restart 2 s later, it missed no check.

## Nodes that never ran

The catalog already had each node's last start, so nothing new is stored. If it has none at all, every node counts.

A verifier with no start is left out of the witnesses. At first it counted once it was heard, but then [two quorums need not overlap](overlapping-witnesses.md). It is still expected everywhere else, so findings against it count.

For a learner beside two voters there were three ways:

| Option | Result |
|---|---|
| Never wait for it unless a voter's log shows a promotion | Safe inside the fault model, but gives up noticing two old disks of three. Not built |
| Mark it in the membership once it has answered | Another kind of change of members, and so more for every rule of recovery to allow for. Not built |
| **The first, but only for a learner with no start in the catalog** | Built. No entry rests on the catalog being right, so the simulation plays it with one that says that nobody ever ran: 1,500 seeds of two voters and two learners lost nothing |

What either guard no longer notices is a rollback of most replicas to the time between a node's enrolment and its first start, while that node is away. One to just before the enrolment was never noticed.

We looked for a way to have both, and [there is none](bugs/rollback-before-a-first-check-in.md).

## A growing queue

A queue lengthens the answers to calls as much as it delays beats, and a slow clock does not.

| Option | Result |
|---|---|
| Subtract the answers' rise in each window | Not built. One noisy answer would end a run of rises, and so hide a slow clock under jitter |
| Add up the share that answers followed, over four windows | One late answer and its return cancelled, and a good clock was blamed |
| Call the verifier every 0.3 s after a rise | The extra beats shortened a window, and a clock that lost 10% was found later than 2 s |
| For the fleet, subtract each verifier's own answers before the median | Noise hid a majority that lost 0.3% for over 30 s |
| **Excuse a run if answers followed half of the rise in three of its four windows, and call once in each long window** | Built. One change of route explains one window. Every earlier limit on finding a slow clock still holds |

A second reader (a model) found that half was too generous. It also excused a slow clock behind any queue that grew faster than the clock lost, though answers then follow only a part of the rise.
An answer's lag less its trip is the call's date less the verifier's clock, and no queue raises that. So a run is now excused only if this floor has not risen faster than the limit over its four windows.
Seconds until two slow clocks of seven are both set aside, in the simulation, with and without roll calls:

| Clocks lose | Queue grows by | No excuse, as in 0.7.0 | Half of the rise | **And a steady floor** |
|---|---|---|---|---|
| 0.3% | 0.4% | 25 | Over 300 | 25 |
| 2% | 3% | 6 | 37 to 38 | 6 |
| 10% | 15% | 1.8 | 1.8 to 3.9 | 1.8 |

Floors over five windows, the first try, found a slow fleet up to two windows later. The floor added no false alarm: a good clock behind a growing queue was blamed in 28 of 240 runs with it or without, and in 192 with no excuse.
All 28 had 10 or 30 ms of jitter.

A slow clock beside a queue that grows as fast in the other direction gives the same readings as a queue alone. With a queue that stops at 300 ms, a clock that loses 0.3%, 2% or 10% is found in 110, 18 or 3.6 s, where 0.7.0 took 25, 6 or 1.5.
Whoever steers the delay gains nothing by that: behind a queue of 300 ms that drains, both take 125, 22 or 4.8 s.

The tester's script was played again at 1c970204, with the floor, once in each mode. With a rising delay from two verifiers, and from all five, no clock was blamed, and none of 1,773 and 1,801 checks was missed or unconfirmed.

## A long list

A rollback loses the end of a log, so a start reads only the objects past the last epoch that was compared, and the 16 before them, for a clone's lower revisions.
If any of those adds something, it reads all, as before. A first idea was to read those past the ledger's own revision. That is wrong: a rolled-back ledger reaches the lost revisions again with its new epoch and with what its replicas' lists bring back.

A new leader still reads the whole list beside checks, and deletes its old objects. Until then a hold or a revocation takes effect and gets retry-later.
With a bucket that takes 600 ms, checks now return in 6.1 s, where the tester saw none in 280 s. But reading 16 objects at once, that leader had not shortened its list after 150 s. With 64 it took 87 s.
Much of that was [several requests to read each object](bugs/slow-bucket-delays-holds.md).

## A restart of most

An epoch's entry said whether a running replica had measured its start, but the catalog's step kept that only if the date leapt forward. It now keeps it.
The first try wanted no leap at all, and failed its test: the ledger's time was a millisecond ahead of the clocks. So it allows the 2 s that an epoch does.
