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
| Eight lanes are opened when a queue has stood for 100 ms on a link that carries 10 MB a second or more | It is the sender's own queue that is to go, whatever its cause. New lanes hold about 512 KiB, which is 50 ms of such a link |
| They are opened anew when a queue stands, the link carries 30% less than it did, and its round trip has grown | [Old connections keep their small windows](replication.md#long-routes). This is the one use of the kernel's round trip that is left here |
| Each lane joins as soon as it is made | One lost packet of a handshake costs a second, and all eight used to wait for it |
| A link that overflows and carries under 10 MB a second for 500 ms loses its lanes | It has become thin. Lanes used to stay on it |
| Lanes are closed after 10 s of a load that a small window would carry | They used to be closed whenever the round trip was under 7.5 ms, under any load |

Nothing on the wire has changed, so 0.8.0 takes such a link as it is. A coordinator's link to the leader follows the same rules. `congestion.go` stays, since admission and the leases go by it.

## One hop

`lab/study/hop` plays one link over real TCP with BBR, through a device that delays and drops packets. The route takes 19 ms, and packets hold 60,000 bytes, as on the machines. Each row is one run of 6 s, on four cores of a busy machine.

| Offered, MB a second | Packets lost | Carried before | Carried with lanes | An entry's p50 and p99 before, ms | With lanes |
|---|---|---|---|---|---|
| 77 | None | 77 | 77 | 16, 83 | 19, 26 |
| 77 | 1% | 75 | 77 | 43, 390 | 28, 77 |
| 77 | 4% | 53 | 71 | 2,005, 2,666 | 43, 224 |
| 400 | 4% | 72 | 440 | 4,355, 6,524 | 82, 731 |
