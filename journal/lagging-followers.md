# Why half-idle followers fell behind

## The problem

[On eight machines](ledger-on-machines.md#fourth-set-in-turn-with-070) a follower was up to 612,000 saves behind when a zone was lost, and saves stopped for up to 9 s. It used 0.8 of its 8 cores.
In [the whole lab](where-the-time-goes.md#the-second-table) commits took 511 ms at p99 while the replicas were half idle. The guesses were a slow applier, or the lack of a brake. Both were wrong.

Each replica logged its queues and routes four times a second, beside `ss -ti`. [Every run](ledger-on-machines.md#fifth-set-why-a-half-idle-follower-falls-behind) is listed with its hosts' share.
That share swings more than most changes do, so only large differences below mean anything.

## A hop waited for wakings

TLS wrote each 16 KiB by itself, and the socket took no more until it had sent that. So each record waited for a waking, which takes milliseconds where the host takes half of the time.

| Asked for 170,000 a second, one lever at a time | Saved a second | Most that a replica's host took |
|---|---|---|
| None | 65,617; 68,806 | 71; 72% |
| The socket may hold 1 MB unsent | 140,296 | 55% |
| Records share writes of 256 KiB | 163,420 | 35% |
| Both | 141,748 | 65% |
| Both, with CUBIC in place of BBR | 152,907 | 50% |
| Always four connections | 169,710 | 32% |

The runs with no lever also had the worst hosts. The like pair is the first row and "Both", at about twice the rate. Both were kept, with the bound on unsent bytes following the rate, so that a thin link still holds 16 KiB.
At 19 ms the socket's buffer was the limit for 48% of the time, so a link now spreads in that case too. Spreading always was tried in three more runs, with no clear gain, and was not kept.

The whole lab's hops stopped near 60 MB a second, as these did, so this and the next cause are its likely ones. That was not shown by a run with only these changes.
Its leader also spent a third of its time on repeats, which callers send once they have waited. A later run of half a herd, on 27 machines, had commits of 107 ms at p99 and no refusal by the ledger.

## The chain kept its slowest hop

When saves were late the leader tried two branches. Those were its two nearest followers, and the starved one was one of them. Saves stayed late, so the leader took its own link for full, and did not try again for up to 32 s.
The healthy followers were behind the starved one, so they lagged too, and for that were never promoted.

The leader knows how far each follower is, so the slow hop is the one to the first that is overdue.

| The slow hop | Now |
|---|---|
| From a follower | Its receiver goes to the end at once. The sender goes instead if its last receiver was slow too, or if the receiver answers and gets nothing |
| From the leader | Nothing, if pings to others queue too. Otherwise the second follower is fed directly for 150 ms, and the first goes to the end if that one does better |

In the simulation a follower that takes 0.2, 0.6 or 0.9 of the load, in any place, delays saves by at most 250 ms, and then by nothing. A trial no longer ends in branches, so the leader sends one copy again within 200 ms.

Three rules were wrong at first, and machines showed each:

| Rule | What happened | Now |
|---|---|---|
| A first follower that recovers in its trial stays | One at 69% stolen always recovered, and stayed for 6 s. A third of the checks were refused | Its second trial in 3 s blames it |
| A stop reorders the chain | With a zone away its two followers changed places every second, which restarted the catching up behind them | With none to spare, only falling behind does |
| The slow one's feeder gives way to saves | It starved the two that could have replaced the slow one, for 12 s | It gives way only while those saves queue for its own link |

## Streams lost ground

- A stream's credit was reset in each tick. Whatever it could not spend at once, behind a read or a burst, was never sent until the allowance made up for it. Up to four ticks' worth is now kept.
- Every follower gave way whenever saves were late, wherever they waited.
- Followers that were behind kept a fixed order, so one could be fed by another that had less, and get nothing for seconds.
- A stream left up to 42 MB queued for its link, which was all sent again when its route changed. It now leaves three ticks' worth.

These were changed together with the chain, so they have no figures of their own. Each has a test that fails without it.

## Smaller things

| Change | Why | Gain by itself |
|---|---|---|
| After a change of leader, repeats open a client's window again | 50,000 open saves came back at 64 KiB a round trip. The new leader made 9 entries in 370 ms | Not timed alone. Counting every repeat failed a simulated thin link, since dummies are repeats too |
| A request's repeats share the index's iterators | The same | 12 µs in place of 26 |
| A leader that gave way for being slow is not put first by its heir | It was, since it was nearest | Not timed |
| An entry in 25 ms while commits are late | A thin link carried 350 entries a second of one save each | Not timed |
| No copy in the note of a write over 96 KiB | Disks wrote 126 MB a second for 58 that came in. Single writes stalled for up to 1 s | Not timed. It costs a second sync in turn above about 25,000 saves a second |

## The brake

A majority is current outside each zone only if every follower is, with zones of two, two and one. The commit f3820bb1 holds proposals back so that no follower is over 500 ms behind, unless that would cost more than a quarter of the rate.

| | With the brake | Without |
|---|---|---|
| Simulated: one follower takes 0.9 of the load | **0.9 is served,** for as long as that lasts. It stays 500 ms behind | All is served. It falls behind by 0.1 s a second |
| It takes 0.5, or is dead | All is served | All is served |
| [Machines](ledger-on-machines.md#seventh-set), in turn: missed in a million | 4,242; 75,172; 0 | 23; 29,794; 0 |
| Saves behind, when the zone was lost | 2,464; 21,557; 2,442 | 3,137; 2,561; 2,679 |

Those misses had other causes, and no follower was far enough behind at the loss for a brake to matter. So the machines do not rank the two, and the simulation does.
If the zone is lost, the brake has refused about as many checks as the stop would have missed. If it is not, they were refused for nothing, and a slow replica has cost more than a dead one. **It was removed.**

So a follower that falls behind still stops saves, if a zone is lost meanwhile, until it has caught up. [A later run](ledger-on-machines.md#eighth-set-in-turn-with-070-again) met that once, behind a starved feeder.
