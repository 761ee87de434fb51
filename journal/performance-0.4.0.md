# Release 0.4.0 on separate machines

Each release ran with its own lab. `bare` plays only the hops, bytes and syncs of a check. The first run on fresh machines is slower, which misled an early comparison, so one was discarded.

## The peak, in turn with 0.3.0 (474534a, 23 machines)

| | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| Confirmed, % | 69.3, 68.5, 69.4 | 69.3, 69.2, 69.4 | | |
| Hinted and provable, % | 98.91, 98.02, 99.02 | 98.89, 98.83, 99.00 | | No fewer |
| p99, ms | 84, 165, 77 | 73, 73, 72 | 0.86 | 0.75, missed |
| Asking, p50 (`bare` 1.7) | 4.2, 3.9, 4.0 | 3.5, 3.2, 3.2 | 1.9 times `bare` | 1.5, missed |
| Submitting, p50 (`bare` 5.3) | 16.7, 12.9, 13.1 | 10.8, 10.4, 10.7 | 2.0 times `bare` | 1.5, missed |
| Coordinators, µs | 634, 587, 655 | 593, 582, 608 | 0.94 | 0.7, missed |
| Replicas, µs | 204, 176, 183 | 109, 109, 108 | 0.60 | 0.8 |

The p99 is 22 ms over its floor of 50. Measuring takes 22 to 26 ms over the flight at p99, and did not change. An ask takes 0.2 ms in the coordinator, so the rest of its gap is in the client, the lab and the links.
A submission waits about 0.7 ms for its batch and 1 ms for the leader's pace. [The coordinator's cost](loops.md) is four times its floor.

## Delay, with real TCP

| | Bare links: submitting, p50 | dffcf8f | 2ede312 |
|---|---|---|---|
| 60 ms longer | 2,930 ms, in one run from cold | Fell to 4,000 a second | 195 ms from 2 s in |
| 10 ms longer, 1% lost | 44 | 55, none refused | 42 |
| 50 ms of jitter | 147 | Fell to 7,000 a second | 150 |

The lab's `slow_link` hid the first failure, since its proxy ends TCP's connections. Under loss and then 60 ms, admission by owned queues (30380f0) refused 2,963 asks, and a bound on work in flight (19ebdc1) 47,157.
Both predate [the links' cure](replication.md), as does dffcf8f, which refused 221,694 in longer faults. So on real machines the first did better than the simulation had said, and the choice deserves another trial.

## Room and the full shape

- `headroom` (d1c16f4) held 54,000 a second within 150 ms, where the target is 100,000. At 100,000 the waits first grew in measuring and not in submitting, so the lab's hosts are the likely first limit. That was not shown.
- The capped stampede saved 25,000 a second, where 0.3.0 saved 14,600 on other machines. Its p99 missed 300 ms in four seconds.
- On 417 machines (0df5122), 13,371 asks of 1.8 million were told that the ledger was full, as load moved between coordinators. 0.3.0 had refused over a quarter. The run was not repeated on the final code.
- The one-machine targets were not measured.

## A rush on a thin link

A budget comes only after waits have been seen, and by then a flood has queued more than callers wait for. A coordinator now also refuses a flood, of twice what it is known to serve, while over half a second's work is open.
The drill `rush` then passed three times of three. With that rule in place of the one of three times what is served, it failed three times of three, so both stay. Without the condition of a flood it refused 2 to 4% under a step of delay in the simulation, and at 1.25 times 1.7% after a pause.
