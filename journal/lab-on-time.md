# Keeping the lab on time

**The aim was missed.** It was to play `three-sites` at 18,000 checks a second on one machine with 32 cores, with delays right to well under 1 ms at p99. The proxies are now far less late on full cores,
but the lab is no cheaper, and its p99 was never under 2.7 ms here.

Every run below had two to six cores of a shared virtual machine, whose host took up to half of all CPU time. Trust the ratios of runs made side by side, and no wait.

## The problem

In [the runs of 0.6.0](performance-0.6.0.md) the proxies were over 100 ms late at p99. I guessed that they were full, but by the code they shared 11 of the 32 cores
with coordinators, replicas and the generator, at equal priority. Here a proxy that used a quarter of a core was still 34 ms late at p99. It was waiting for a core.

## The floor

32 cores give 1,780 µs to each of 18,000 checks a second.

| The lab, for one check | Measured, µs | Estimated floor |
|---|---|---|
| Lines: about 25 datagrams each way | 600 when full | 250 |
| Proxies | 450, for 12 writes on streams | 120, for a roll call's 12 datagrams at 10 µs |
| The generator: the real client, with JSON and TLS | 500 to 680 | 250, [as it took at 9,000 a second](link.md) |

In `perf`, 70% of the lines' and proxies' time is the kernel's, with no function above 8%. Entering the kernel is that 8%, so batching calls or `io_uring` can gain little. Provers' keys are 7% of the generator.
Much of the 2,400 µs once quoted for the lab is probably lines that spin on their own cores: six at 5,400 checks a second count as up to 1,100.

That floor leaves the product 1,160 µs. It took 3,800 at 5,400 checks a second, and would take about 900 if every node were saturated. But 400 verifiers never are: each wakes for a packet or two.
So **no lab would fit today's peak on 32 cores**, and the headline figure needs several machines.

## Priority

The workload is `three-sites` cut to Ohio and Pennsylvania: 74 verifiers, three coordinators and three replicas, all of 7bf409d5. Only the lab differs. Lateness is in ms, at p50, p90 and p99.

At 600 checks a second on six cores, in turn:

| | Seconds stolen | Proxies' lateness | The line's | Hinted and provable, confirmed |
|---|---|---|---|---|
| Before, with nodes niced by 8 | 16 | 3.4, 14.5, 26 | 0.33, 2.5, 9.2 | 49% |
| | 69 | 6.1, 43, 76 | 3.0, 18, 57 | 2% |
| **A session for each line and proxy** | 10 | 0.09, 0.55, 2.7 | 0.01, 0.16, 1.1 | 95% |
| | 44 | 0.13, 2.7, 12 | 0.08, 2.5, 9.8 | 45% |

Those runs lost unequal time, so three pairs ran at the same moment, on three overloaded cores each:

| | Proxies at p50 | At p99 |
|---|---|---|
| Before | 79, 56, 64 | 575, 266, 316 |
| Sessions | 0.48, 0.20, 1.3 | 38, 89, 30 |

Linux's autogroup shares CPU between sessions first, so each weighs as much as all the nodes together. It needs no root, but does nothing inside a CPU cgroup.
So nodes are now also niced wherever proxies run, and proxies may use the verifiers' cores. Those two changes act only on larger machines or several, and were not measured.

**It costs CPU,** since a punctual loop wakes more often. On six cores the line went from 670–800 µs a check to 950–1,150, and the proxies from about 500 to 600–720.
On two cores, in three pairs of `smoke --slow 10`, the line took 2,570, 4,760 and 2,680 µs against 1,440, 1,270 and 1,520, and fewer were confirmed each time. So two cores keep the old priority.

## What failed

| Option | Result |
|---|---|
| Let the kernel delay packets | This one has neither `netem` nor `fq`. It would remove the proxies, so try it where it can be tested. |
| Connected sockets in the proxies (e9462b4f) | 10.6, 10.5 and 11.6 µs a datagram, against 9.5, 10.3 and 10.2, in `BenchmarkForwardDatagrams`. |
| Verifiers under `SCHED_BATCH` | 3,440 and 4,750 µs a check, against 3,810 and 3,720. |
| Verifiers under `SCHED_IDLE`, with the slack below | 2,140 and 1,930 µs, but they starve, and 7% and 0.5% were confirmed. |
| A timer slack of 2 ms for verifiers, since Go's `sysmon` is 9% of the nodes' CPU | 3,760 and 3,510 µs: too little to make the lab's verifiers differ from real ones. |

The last three were each one system call before a verifier started, and were not committed.

## Measuring, over the flight

Each summary now splits it three ways. For the verifier that reported last, the link sums the time from each packet's leaving until the reply's kernel stamp.
The rest of the session, less the line's lateness, is the prover's. All else is the lab's. In `gameday` at 150 checks a second, with 400 verifiers on six starved cores:

| ms | p50 | p90 | p99 |
|---|---|---|---|
| The lab | 21 | 125 | 249 |
| The verifier | 31 | 99 | 211 |
| The prover | 0.04 | 28 | 123 |

So here it is mostly the wait for a core. The prover adds nothing until a packet is late, and then calls its spares. A split at the peak needs separate machines.

- **The lab:** the way to a line and back now counts as a part of the trip to the backend, as the way to a station did. No wait is shorter than that trip plus the session. Its gain was not measured by itself.
- **The product:** one lost packet made a Go prover wait for all its spares, which are the farthest verifiers. That is an estimated 2.5% of checks on the `fibre` map, and so within the p99.
  It still calls them, but waits only if a verifier fails, falls short or misses a second try. With verifiers 5 ms away and spares at 25, in fake time, such a check takes 36 ms where it took 116.

## Left

A run's history is still held in memory. Writing it to disk gains nothing until the checker and the report can read it as a stream, which an hour at the peak needs.
