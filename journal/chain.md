# The chain, and why two branches replaced it

The chain has been deleted. [The last section](#the-branches-alone) says why, and the rest is how it came to be.

## The problem

With feeders the leader sends two copies of each save, 1,600 bytes, so 1 Gbit/s carries 74,000 a second. In a chain each replica sends one. But one slow link then holds up every save, and nothing shows which.
Two branches survive any one fault with no pause, and show who is slow.

## The comparison

With [streams](streams.md) the two differ only in who feeds whom. `regionlab herd` played 25,000 a second on six crowded cores, one run each, with no stolen time. The feeders are 0ef45358 with the chain turned off.
The first table caps what each replica sends at 230 Mbit/s, with Linux's HTB in a network namespace. That is a quarter of the load on a quarter of 0.9 Gbit/s. The leader's zone is lost for 6 s.

| Capped | Saved a second | Missed in a million | Longest wait, ms | Caught up, s | Most bytes out a save |
|---|---|---|---|---|---|
| 0.7.0 | 17,417 | 310,500 | 1,086 | 10.1 | 1,619 |
| Feeders | 17,691 | 290,846 | 1,092 | 8.9 | 1,598 |
| **The chain** | 24,909 | 4,381 | 793 | 15.9 | 830 |

| No cap. Followers pause, get 150 ms slower and die, in turn | Missed | p99 during the faults, ms | Longest wait, ms |
|---|---|---|---|
| Feeders | 0 | 97 | 137 |
| The chain | 0 | 116 | 204 |

So each wins somewhere, and both are kept, as two shapes of one router. Under 10 MB a second a second copy costs little, and there are two branches. Above that, or on a link that cannot carry them, there is a chain.
When saves are 50 to 75 ms late the leader tries the branches. If that helps they stay, and if not, its own link is full. Each choice stands for 2 s, and twice as long if it recurs.

That rule kept a starved follower in the chain, and [was replaced](lagging-followers.md#the-chain-kept-its-slowest-hop). Under a heavy load the branches no longer stand.

The driver's bodies are 700 bytes. Real proposals are about 40 bytes larger than its own, which would leave the leader near 870. That was not measured.

## What failed

| Guess | What happened | Now |
|---|---|---|
| Pings show that the leader's link is full | BBR keeps the queue under their 25 ms. Branches stayed for 4 s on a full link | The branches are tried for 150 ms |
| Two late branches show a full link | The near one took the larger share, and kept up. They stayed for 2.3 s | Saves that stay late show it |
| The load says when to chain | Two copies on a thin link never reach that load | A full link makes any load heavy |
| A follower that is under 1.5 s behind is steady | It was put first, and saves waited for it | It must stay within 250 ms for 2 s |
| Those that catch up can take any feeder | A fifth of the checks were missed, probably since a feeder that saves needed then sent two copies | They follow the chain's end, in a fixed order |

## What is left

When three replicas' links fall to a third under load, the chain serves more, but some checks wait longer. Feeders refused 53 and 54% with a p99 of 750 and 778 ms. The chain refused 28 and 22%, with 2,406 and 2,540 ms.
Its first follower fell silent behind the queue and was replaced, which sent that queue again. It now gets the queue's grace. Five runs then refused 16 to 35%, with p99s of 528, 559, 769, 1,352 and 2,336 ms. The slow ones were not traced.

The capped chain's misses came after the zone's return, and were not traced either.

## Packs and the backup

Any replica could already send a pack when the leader was slow to. So the last of the chain, whose link is idle, now goes first. The backup stays with the leader: each piece is fenced by its term, and confirmed by a read
that only a leader can make. With a backup the leader therefore still sends about a second copy. No run with the archive on was made at a high rate.

## The branches alone

Once a hop could carry twice the load, the two were ranked again. The commit "Put the chain and two branches behind one switch" (56fb1d01) has both, with `onlyBranches` in `consensus/chain.go`.
The driver played 100,000 saves a second on eight machines, through the loss and return of the leader's zone. The runs were in turn, and every verdict was read back.

| Run | Missed in a million | Of those asked while the zone was away | Caught up, s | The leader's bytes a save | Most that a replica's host took |
|---|---|---|---|---|---|
| Branches | 38,858 | 19,357 | 17.3 | 1,574 | 25% |
| Chain | 1,660 | 0 | 9.1 | 814 | 25% |
| Branches, 200 tenants | 2,776 | 11,712 | 7.4 | 1,577 | 26% |
| Chain, 200 tenants | 83 | 0 | 5.6 | 820 | 21% |
| Branches | 0 | 0 | 6.4 | 1,575 | 40% |
| Chain | 32,441 | 228 | 15.7 | 798 | 54% |

With no fault, no follower was 250 ms behind for over 0.2 s in any run. Three runs each do not rank the two: the chain won two pairs, and each had a run over 30,000. That was taken for a tie, and the branches are simpler by 300 lines.
They are also quicker. In the seconds before the fault a save typically took 83 ms, against 99 to 215. The chain's bad run had a starved follower early in the route, which held the majority up for 2 s.

The branches lost their checks in two places. These changes followed, and have no figures of their own:

| What the runs showed | Now |
|---|---|
| Two runs of three missed checks at the cut, and the chain hardly any. The likely cause is that the link between the two zones that are left had been idle, which it never is in a chain | Under a heavy load the farther feeder feeds the follower that is farthest from it. That is a third copy between zones |
| A follower that saves needed fed a returning one at up to 288 MB a second. A majority took 150 to 200 ms, and 57,000 were refused | Catching up takes at most twice the load. It pauses for up to a second when saves turn late, where it used to keep the load and an eighth |

A starved feeder used to keep its place until it was 1.5 s behind, and its follower with it. It now gives that up after 250 ms, which the runs above already had.

Four later runs had the branches alone, with other changes to admission and the applier. A replica's host took 55 to 65%, more than in any run above. **They do not meet the mark of 100 in a million.**

| Run | Missed in a million | Of those asked while the zone was away | Caught up, s | A follower was over 250 ms behind with no fault, s |
|---|---|---|---|---|
| Four tenants | 0 | 0 | 18.0 | 0 |
| 200 tenants | 76,021 | 17,687 | 24.5 | 1.3 |
| Four tenants | 41,847 | 145,416 | 18.7 | 1.0 |
| 200 tenants | 6,933 | 7,869 | 24.1 | 0.7 |

In the worst, the leader's own applier was 150 to 300 ms behind its followers for most of 17 s, and pausing the catching up did not end that. The pauses leave little of the 25 s to spare.

**What it costs.** The leader sends two copies, so 1 Gbit/s carries about 74,000 saves a second. The sizing guide asks for 10. With each replica capped at 1 MB a second, in fake time, with 200 callers and one run each:

| Saves a second | With the chain | Branches alone |
|---|---|---|
| Three replicas | 1,012 | 616 |
| Five | 751 | 572 |

`thin-ledger` caps what all the replicas receive together, which is one copy each in either shape. It was not run again.

A change of route still sends again what the follower has not acknowledged. A stream queues three ticks of that for its link, and the rest is in flight or waits for the follower's disk.
