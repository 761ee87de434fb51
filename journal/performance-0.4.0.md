# Release 0.4.0 on separate machines

Each release ran with its own lab. `bare` plays only the hops, bytes and syncs of a check. The first run on fresh machines is slower, which misled an early comparison, so one was discarded.

## The final code

### The peak, in turn with 0.3.0 (1632da0, 23 machines)

| | 0.3.0 | Now | Ratio of medians | Target |
|---|---|---|---|---|
| Time that other guests took from one machine of verifiers, % | Under 5, 21, 15 | Under 5, 25, 23 | | |
| Hinted and provable, % | 98.83, 96.44, 96.99 | 98.83, 96.16, 96.16 | | No fewer: equal in the only even pair |
| p99, ms | 100, 124, 100 | 87, 174, 130 | 1.30, and 0.87 in the even pair | 0.75, missed |
| Asking, p50 (`bare` 2.1) | 6.1, 5.1, 5.3 | 4.8, 4.4, 4.2 | 2.1 times `bare` | 1.5, missed |
| Submitting, p50 (`bare` 6.2) | 20.7, 19.3, 14.7 | 12.9, 11.7, 12.2 | 2.0 times `bare` | 1.5, missed |
| Coordinators, µs | 654, 633, 636 | 592, 590, 583 | 0.93 | 0.7, missed |
| Replicas, µs | 203, 190, 189 | 135, 128, 143 | 0.71 | 0.8 |

The p99 follows the starved machine: measuring took 71 and 50 ms over the flight at p99 with 0.3.0, and 130 and 88 now. These runs cannot show whether the new verifier or lab suffers more from starving.
The lab gained about 0.7 ms of asking and 0.4 of submitting that 0.3.0's lab lacks, so the product's gain in asking is slight. A saturated coordinator took 283 µs against 346 on one idle machine, and 359 against 500 on another.

Two designs were built for the waits and the coordinator's cost: the stream with a loop for each core, and then [fewer threads and other paces](loops.md). The second saved up to a fifth of the CPU, but only by longer waits.
An ask spends 0.4 ms in the coordinator, and the rest in the tunnels between the machines, which the lab's own traffic also loads. The coordinator is at four times its floor of 150 µs at this load, and twice when saturated.

### Room (1632da0, 105 machines, once)

72,000 a second had a p99 of 133, 136, 148, 187 and 126 ms in its five seconds. 100,000 was carried, with 207 asks of 2.4 million refused, and a p99 of 668 ms. The target is 150.
Two things then wait. A commit takes 106 ms at p50, where the sync takes 2.5, so the replicas' links are full: the leader sends 1.1 Gbit/s through a tunnel on its own cores. And the lab's delay lines queue for 284 ms at p99.
So the target needs either real network cards or a record nearer to its floor of 426 bytes. The run of d1c16f4 below, with messages of 256 kB and a pace of 2 ms, held 54,000 on 70 machines.

Browsers at the peak had a p99 of 107 ms, where the target is 100. The earlier 238 came with stalls of the lab's generator, [whose collector scanned thousands of idle players](lab.md).

### Overload and zones (1330b34, 28 machines, once each)

- `headroom` at 0.3 times its rates, on two coordinators with two cores each, gave about 13,300 verdicts a second. At over 1.5 times that, each second's p99 was 101 to 261 ms, and the small tenant got all of its own.
  The last three seconds had 10,400 to 11,000, which is under 85% of that rate. Refusing 19,000 asks a second takes CPU too. The highest step with few refusals was 11,000.
- The capped stampede and `zones` are in [the table below](#room-overload-and-faults). The stampede's second second after the stall had 60% of the capacity, where 775436e had 89%.

### The full shape (20e86d7, 422 machines, once)

Nothing was refused, where the early run below had refused 13,371. The p99 outside faults was 234 ms, and **the target of 150 was missed**. No machine was full.

- For seven seconds after the zone returned, its coordinators had the load while the leader was still 20 ms away and needed the farthest replica for a majority. Then the lead moved back. Those seconds had a p99 of 165 to 315 ms.
- The other seconds had 110 to 213, of which the zones' distance explains about 95. Asking had a p99 of 60 ms, against 16 on 23 machines. The cause was not found.

## Earlier: the peak, in turn with 0.3.0 (474534a, 23 quieter machines)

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

## Earlier: room and the full shape

- `headroom` (d1c16f4) held 54,000 a second within 150 ms, where the target is 100,000. At 100,000 the waits first grew in measuring and not in submitting, so the lab's hosts are the likely first limit. That was not shown.
- The capped stampede saved 25,000 a second, where 0.3.0 saved 14,600 on other machines. Its p99 missed 300 ms in four seconds.
- On 417 machines (0df5122), 13,371 asks of 1.8 million were told that the ledger was full, as load moved between coordinators. 0.3.0 had refused over a quarter.

## Earlier: a rush on a thin link

These two rules [have been replaced](onset.md).

A budget comes only after waits have been seen, and by then a flood has queued more than callers wait for. A coordinator now also refuses a flood, of twice what it is known to serve, while over half a second's work is open.
The drill `rush` then passed three times of three. With that rule in place of the one of three times what is served, it failed three times of three, so both stay. Without the condition of a flood it refused 2 to 4% under a step of delay in the simulation, and at 1.25 times 1.7% after a pause.

## Room, overload and faults

Each is one run on separate machines.

| Scenario | Result |
|---|---|
| `headroom` in shorter steps, with `--window 32MiB` and 12 coordinators, on 105 machines | One tenant gets 72,000 verdicts a second with nothing refused, and a p99 of 126 to 148 ms in four seconds of five. At 100,000, 99.98% get verdicts, and each second's p99 is 240 to 880 ms. Packing keeps up |
| `stampede --scale 0.5 --coordinators 4`, with replicas capped at 200 Mbit/s | Of 30,000 asks a second, 15,300 got verdicts, and 14,800 in the worst second. Each second's p99 was 140 to 240 ms. The first two seconds after the stall had 7,600 and 9,100 |
| `zones` in 52 s, with real delays | Nothing was refused. The longest pause was 480 ms |
| The peak, while all that replicas send takes 60 ms longer | All get verdicts. Submitting takes up to 1.1 s for three seconds, and then 215 ms |
| The same with 10 ms and 1% lost, or with 50 ms of jitter | All get verdicts. Submitting takes about 47 ms, or 154 |
