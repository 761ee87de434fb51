# Replication: feeding, long routes and twins

Unless a line says otherwise, figures are from `regionlab ledger --replicas 5` on one crowded machine, with variants in turn, so ratios count for more than times.
Links were real kernel TCP with BBR, through a tun device that delays, drops or caps packets. The lab's `slow_link` ends TCP at a proxy, and so hides all of [long routes](#long-routes).

## The cost of a save

The leader sent every save to four followers through four compressors, and a save met a goroutine, a timed batcher and a loop on its way.
The floor is two copies on the leader's link, one sync and one round trip.

| 18,000 saves a second, three runs | Five replicas' CPU for a save, µs | p50, ms |
|---|---|---|
| 0.3.0, with bodies of 1,084 bytes | 363, 383, 422 | 5.8 to 8.1 |
| **Now**, with bodies of 700, and with the new store | 210, 226, 237 | 3.9 to 4.6 |
| Now, with a pace of 1 ms in place of 2 | 248, 266, 272 | 3.1 to 3.6 |
| Now, with no pace | 359, 361, 375 | 9 to 48 |
| Now, with no feeding | 212, 239, 262 | 4.0 to 5.1 |
| Now, with an order for every entry in place of three a tick | 231, 251, 265 | 4.1 to 5.2 |

On 23 machines, the replicas of `gameday` took 151 µs a check where 0.3.0's took 210. The goal of half was missed. In those profiles, system calls and waking threads are
about a third of the leader's time, and writing zeros ahead of the log a sixth of a follower's. Five replicas held 99,000 saves a second with a p50 of 12 ms, and 130,000 at full speed. 0.3.0 reached 52,000.

Feeding gains little CPU. It halves the leader's link: on 100 Mbit/s the ledger saved 6,100 to 7,900 a second, where two copies allow 8,200, and 0.3.0 saved 4,000 with three zones' delays.

Holding a follower's applies until the next tick measured within the noise, and was dropped.

## Feeding

| Option | |
|---|---|
| The feeder composes appends in the leader's name | It needs its own probing and flow control, and Raft's proof no longer covers it |
| The follower fetches the data of a bare append | One more round trip, and two streams to join |
| **The leader sends the feeder its append without the entries, and the feeder puts them back** | Built (1dfead3). The follower gets exactly what Raft composed, or nothing |

Each feeder gets one follower before any gets two, so one failure leaves a majority and needs no detection. The farthest follower chooses first, which keeps warm the link
that a majority needs when the leader's zone is lost. With zones 20, 45 and 62 ms apart, that loss paused saves for 500 to 512 ms in three runs, and 751 in one on a starved machine.
0.3.0 paused for 498 to 579 ms on that rig, so the pause itself did not clearly fall. The slowest save did, from 1.1 to 1.5 s to 0.7 to 0.8 s, or 1.1 on the starved machine.

On links of 600 Mbit/s, the return of two replicas took the p50 from 27 ms to 38 and 41. With catching up paced at twice the new entries and 20 MB a second more (a16ef38), it went to 33 and 34.

Three mistakes showed only on a link that was full, where together they halved the rate and caused elections:

- Feeders were chosen by recent pings, which a queue moves. They are now chosen by the least of late.
- After a change of route, each overtaken append made Raft send all that was in flight again.
- Links spread over more connections, which overflowed the queue.

## Long routes

When 60 ms was added to all that replicas send, the ledger carried 5,000 to 11,000 saves a second for as long as the run lasted. `ss` showed why: each connection kept the window of its old round trip,
as BBR does for ten seconds. A new connection has no such memory.

| Option | Longest wait after the step | |
|---|---|---|
| One connection | Over 5 s | |
| Four new ones, whose readers wait for each other's frames | 4.0 s | A connection that is not read keeps a small receive window |
| Four new ones, with the old one closed | 2.4 s | Raft probes, and clients send again |
| **Eight new ones, which take over what is queued** | 1.1 to 2.2 s | Built (9290c95). The two before it were not committed |
| Another congestion control | Not tried | A namespace on this machine may not choose CUBIC |

| What replicas send | p50 and p99 at the full rate, once the first 2 s of saves have been answered, ms |
|---|---|
| 60 ms later | 186 to 224, and 195 to 331. The links alone take 180 |
| Up to 50 ms later at random | 159 to 167, and 203 to 209 |
| 10 ms later, and 1% lost | 50 to 55, and 77 to 96. With packets of 1,500 bytes, 64 and 99 |
| 200 ms later | 615 and 1,832 in one run, and 2,152 and 3,403 in another, after waits of 6 to 8 s. The client's window and deadline were off. With them on, saves timed out |

So a step of 200 ms is **not** held from its start: connecting and slow start take a dozen round trips of 400 ms. It once also moved the lead, since the followers' old measurements made them look near.
A replica must now be near by its latest pings to be handed the lead. A link whose capacity is cut below its load looks like a longer route, and is spread to no purpose. [Lanes](lanes.md) have since replaced the rules for spreading.

## Twins

Recovery assumed that a replica's earlier runs had ended. A paused leader and a copy of its disk each formed a majority with one peer.

| Option | |
|---|---|
| Refuse for good any run that another has replaced | Runs are random, so one late message would shut out the live one. And of five replicas, one need not meet the copy |
| Order runs by the clock | One wrong clock shuts a replica out |
| **A generation that a recovering run raises above any that its peers know, and that they pass on** | Built (5395cad). A run that finds itself replaced recovers again, so a mistake costs 2 s |

Generations are kept only in memory, and [docs/ledger.md](../docs/ledger.md#a-node-that-runs-twice) says what that leaves. Without them, the simulation with twins loses an entry on its second seed.
