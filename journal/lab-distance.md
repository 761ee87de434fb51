# Every link at its distance

## The problem

The lab put no distance between coordinators and verifiers. Since 0.5.0 every verdict waits for a roll call across that link, so the published waits left out a part of the main job.
Backends were next to the first zone, wherever the scenario put them. And two runs in which a zone was cut for 30 s never healed.

## The proxies

They were goroutines in the lab's own process, with `time.Sleep`. Commit `8cff8e7d` has them. They had three faults:

- A listener's loop ended at its first error.
- A caller that dialled during a cut kept a socket until the cut healed, even if it had long given up.
- They shared a runtime with the load generator, and Go's timers are up to a millisecond late.

Now each is an event loop on the link's `line`, in a process of its own, and a delay counts from the kernel's receive stamp.

**The cut.** 75 verifiers, six coordinators, 30 checks a second, a limit of 4,500 descriptors, and the first zone cut from second 6 to 36. Both labs ran 0.5.1.

| | Old | New, with `at` |
|---|---|---|
| Descriptors before the cut, and most during it | 1,700, and the limit within 20 s | 1,960 and 2,300 |
| The zone's coordinator reads the catalog again | never | as the cut heals |
| Wait at p50 before, during and after, ms | 38, 88, 88 | 60, 71, 58 |

The old run ended with `RESULT ok`, since the other zones served everything. With all 400 verifiers, three coordinators and 10 checks a second, the new lab's cut healed too, and no check of 720 was missed.
With six coordinators that fleet did not start on the four cores at hand, under either lab. So `three-sites` has not been run whole, nor at its peak.

**Accuracy and cost.** One process on one core, 1,200 connections with 10 ms each way, and Poisson messages of 64 bytes. Lateness is from the send to the receiver's kernel stamp, less 10 ms.
These are ranges of three runs in turn, on a crowded virtual machine, which the p99s show.

| Messages a second | Design | Late at p50, ms | At p99 | CPU µs a message |
|---|---|---|---|---|
| 2,000 | Goroutines | 0.38 to 0.39 | 1.2 to 4.9 | 120 to 131 |
| | A loop that wakes for everything | 0.04 | 0.18 to 0.54 | 79 to 86 |
| | A loop with turns of 100 µs | 0.05 to 0.06 | 0.20 to 1.1 | 93 to 108 |
| 20,000 | Goroutines | 0.34 to 0.70 | 7.7 to 13 | 39 |
| | Waking for everything | 0.01 to 0.02 | 0.46 to 2.6 | 38 to 39 |
| | Turns | 0.07 to 0.08 | 0.37 to 4.2 | 29 to 30 |
| 60,000, which fills the core | Goroutines | 9.7 to 11 | 30 to 37 | 16 to 17 |
| | Waking for everything | 0.12 to 0.28 | 2.3 to 4.7 | 15 to 17 |
| | Turns | 0.33 to 0.55 | 2.6 to 5.8 | 15 to 16 |

So the loop by itself gives the accuracy, and turns by themselves save a quarter of the CPU at 20,000, for 0.06 ms a hop. That rate is what each of eight processes should see at the peak on 32 cores, by an
estimate of 160,000 messages a second. Turns were kept for it. I had guessed that goroutines were most of the cost. They were not: about 15 µs is left in every design, probably the kernel's.
Each summary now gives the proxies' lateness and CPU, so a run shows when they are its limit.

## Knowing who calls

A proxy needs the caller to know the delay. On one machine each node has a loopback address. On several, verifiers share their host's.

| Option | Why not, or why |
|---|---|
| A port for each verifier | All verifiers are told one address for a coordinator. |
| Read the certificate | TLS 1.3 encrypts it. |
| Ask the caller's host who owns the source port | It needs a new service, and fails behind a NAT. |
| **List a loopback address for heartbeats, and serve it on every host** | Each verifier calls from a loopback address of its own. The work also moves off the coordinators' machines. |

A backend does choose its URLs, so it gets a port on each coordinator. A verifier's listed UDP port is delayed too, so that a roll call by datagram would not be measured as free.
Its WebSocket port is not, since the lab's browsers use it.

The path for real hosts ran once on nine network namespaces, with 55 verifiers, 0.5.1 and the same cut. It healed, and missed no check of 1,558.

## Other choices

- These links are not stretched by `--slow`. Nodes' patience with each other is not either.
- Half of the trip to the backend now comes before the measurement. All of it came after, which made reports older at submission than real ones.
- The lab runs the program's own `init` and `join`. It called their packages, which would give an older release credentials of a newer one.

## Seen on the way, in the product

- Asking took 6 ms at p50 from a backend beside a coordinator. The client takes coordinators within 5 ms as equally near, and in `three-sites` that is all of them.
- `bad-night --scale 0.02` missed 161,583 checks in a million. A replica that was restarted while a zone was away stopped verdicts for 16.9 s, until the zone returned.
