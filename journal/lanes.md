# Lanes: a hop that carries more than one connection can

## The problem

100,000 saves a second are 77 MB a second on each hop. On eight machines one BBR connection between sites carried 50 to 78, with 2 to 7 MB a second sent again. So a queue of 4 to 10 MB stood in the sender, and the farthest follower fell behind for good.

A link could already move to eight connections, but guessed when from the kernel's counters: if it delivered 30% less than before, or its buffer was the limit while its round trip had not grown. A connection that was always a little too slow met neither rule.
It also dealt frames to the eight in turn, so one that was repairing a loss was given its eighth all the same.

**The limit.** A connection carries at most its send buffer, 4 MB by default, in a round trip. That is 210 MB a second at 19 ms. Each loss keeps the buffer's oldest byte for one or two more round trips, so steady loss leaves 70 to 105.

## The design

| Rule | Why |
|---|---|
| A session has one backlog. A connection takes from it only when its socket has sent nearly all that it holds | A lane that is slow holds up only what it has |
| Eight lanes are opened once the backlog passes 10 MB a second. The first that has room gets each frame | So the queue itself says how many work. New lanes hold about 512 KiB, which is 50 ms of such a link, and would flood a thinner one |
| They are opened anew when a queue stands, the link carries 30% less than it did, and its round trip has grown | [Old connections keep their small windows](replication.md#long-routes). This still asks the kernel for the round trip |
| Each lane joins as soon as it is made | One lost packet of a handshake costs a second, and all eight used to wait for it |
| A lane with nothing more to send adds a filler four times in a round trip, until its bytes are acknowledged | TCP then notices a lost last packet at once, and not after 200 ms |
| Every new connection allows for a receive window of 2 MiB | Linux took ten round trips or more to offer that |
| A link that overflows and carries under 10 MB a second for 500 ms loses its lanes | It has become thin. Lanes used to stay on it |
| Lanes are closed after two minutes of a load that a small window would carry | They used to be closed whenever the round trip was under 7.5 ms, under any load |

The filler cancels a request that cannot exist, and nothing else on the wire has changed. So 0.8.0 takes such a link as it is. A coordinator's link to the leader follows the same rules.
`congestion.go` stays, since admission and the leases go by it.

## One hop

`lab/study/hop` plays one link over real TCP with BBR, through a device that delays and drops packets. Unless stated, it offers 77 MB a second, the route takes 19 ms, and packets hold 60,000 bytes, as on the machines.
These ran on four cores of a busy machine, for 6 or 12 s each. An entry's wait is from when it was due until it was passed on in order, so its limit is 10 ms, or 29 if it is sent twice.

| Two runs each | Before: MB a second | An entry's p50 and p99, ms | With lanes: MB a second | p50 and p99 |
|---|---|---|---|---|
| No loss | 77; 77 | 11, 15; 11, 17 | 77; 77 | 11, 18; 11, 18 |
| 2% of packets lost | 77; 77 | 20, 98; 46, 149 | 77; 77 | 17, 48; 16, 38 |
| 8% lost | 64; 80 | 731, 1,332; 610, 1,489 | 77; 77 | 34, 77; 33, 87 |
| 4% lost, and 300 MB a second offered | 380; 220 | 372, 1,679; 3,726, 4,406 | 300; 298 | 57, 118; 56, 645 |
| The route grows to 80 ms | 77; 38 | 144, 1,512; 1,508, 3,049 | 77; 77 | 54, 82; 54, 86 |
| It grows from 2 ms to 202, under 3 MB a second | 3; 3 | 103, 847; 103, 910 | 3; 3 | 102, 705; 102, 708 |

A rate above what was offered is a queue from the warm-up that drains.

## What each step gained, and what failed

| p50 and p99 in ms, two runs each | 2% lost | 8% lost |
|---|---|---|
| Eight lanes that take turns, each when it has room | 29, 68; 29, 181 | 59, 719; 57, 656 |
| Those, taking as soon as a write returns | 29, 158; 30, 74 | 54, 652; 52, 122 |
| Sixteen | 28, 97; 31, 180 | 101, 712; 95, 710 |
| Four | 20, 50; 21, 55 | 41, 84; 41, 87 |
| Eight, with TCP's least timeout at 25 ms, which needs Linux 6.15 | 29, 73; 29, 76 | 54, 185; 54, 113 |
| Eight, and the first that has room takes | 17, 65; 18, 62 | 37, 411; 34, 105 |
| Eight that take turns, with fillers | 24, 52; 24, 59 | 42, 88; 40, 77 |
| **The first that has room, with fillers** | **18, 51; 18, 47** | **35, 82; 33, 76** |

- **More connections made the tail worse,** against the first guess. Each is then idle for longer, so more of its losses are of a last packet. Four would have done nearly as well as fillers, but hold only 16 MB, which is the peak on a route of 200 ms.
- **Taking turns made the median worse,** probably since BBR paces each lane at about its own rate.
- **Waiting for room showed no gain** against random loss. It is kept for a lane that stalls for long, which would otherwise hold a second frame.
- Sending a late frame again on another lane was not built. 0.8.0 would keep the copy for ever, and fillers left it about one round trip to gain.

| The first second of a hop that was idle | The longest wait, ms, in each run |
|---|---|
| One connection, as before | 119, 130, 133, 136 |
| Lanes | 211, 214, 323 |
| Lanes that first send 480 KiB of padding each | 117, 123, 132 |
| **Lanes, and a receive window of 2 MiB** | **53, 53, 57** |
| Both | 54, 55, 55 |

So the first version made every change of route worse. `ss` showed new lanes limited by their receive windows, one still at 89 KB after 900 KB had passed.

## On machines

Eight machines played the ledger's driver at 100,000 a second on the first version, 68621cef, once. Hosts took 1 to 42%. Hops carried up to 233 MB a second, no follower was 250 ms behind before the fault, and a zone that had been away for 8 s caught up in 10.3 s.
One run of the final version caught up in 9.2 s, and kept up too. They missed 4,664 and 10,481 in a million, nearly all in the leap or at the zone's loss, while the leader's host took 42 and 60%. So the machines do not rank the two.
Reading and writing links, with TLS and the system calls, took 11% of one replica's CPU and 17% of another's, in a run with 200 tenants. Decrypting and encrypting were 2 to 4 points of that. No copy or call there was worth more than about 3%, so none was changed.

## Thin and full links

These had the chain, and ran on four cores of a busy machine. Both scripts fail with and without lanes.

| | Before | With lanes |
|---|---|---|
| The links fall to 1 MB a second: slow seconds of 50, where 5 are allowed | 26; 24 | 14 (the first version); 15 |
| The route grows to 202 ms: asks refused, where none is allowed | 11,106; 15,929 | 16,941 and 19,164 (the first version); 7,853 |
| `zone-returns`: checks missed of 6,100 | 0 | 2 |
| The driver asks 27,000 a second of 600 Mbit/s that all links share, and that carry about 18,000: missed in a million | 159,613; 226,733 | 225,245; 237,760 |
| Its p99, ms | 1,096; 439 | 605; 763 |

When the route grows, a trace showed the links' backlogs empty after 0.7 s. Coordinators then sent only a part of the load for 7 s more, so that wait is not the links'.
With two branches, vouchers and the new admission too, at 69311664, one run of each still failed: 12 slow seconds, and 2,537 asks refused with waits of up to 2.0 s.
`thin-ledger` does not fit on four cores, and missed 98% either way. In that one pair, 96% of the checks with a challenge got a verdict before, and 81% with lanes. It needs a run on a machine that is large enough.

## What it costs

- Up to nine connections to each peer where there was one, each with 20 announcements a second.
- On a link that is wide and full, lanes leave a longer queue. At 29 MB a second pings took 71 ms where they took 56.
- One lane that is silent for 1.5 s ends the session, as the first connection does. With 8% of all packets lost, that happened in about one run of 12 s in five.
- The first connection is quiet now, so a lost ping waits for TCP's timer more often. With 1% lost, the slowest took 271 ms where it took 80. Heartbeats follow one another, which should repair them sooner. That was not measured.
