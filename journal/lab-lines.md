# Cheaper delay lines and stations

Every gain here is the lab's. None changes the product.

## The problem

In [the last herd](where-the-time-goes.md) the delay lines took 1,490 µs a check, and the stations' own processes about 430 more. The lines were 3 ms late at p99, so few checks were confirmed.
Each of 44 machines gave three cores to lines, whatever it served. Gob and `net/rpc` were about 70% of a station's process, and 35% of a load host's work.

## The floor

A check has about five exchanges, so its line sends 20 datagrams, takes 20 and signs 15 times. A full line on a Xeon at 2.1 GHz, in `perf`:

| µs a check | Sending, at 4.3 each | Receiving | Signing | The session, and parsing its key | The line's heaps, clock and records | All |
|---|---|---|---|---|---|---|
| Now | 86 | 21 | 15 | 25 | 53 | 200 |

The first three are the floor while real verifiers get real datagrams: 120 µs, or 12 cores for the herd. Each further station of a check adds about 55 µs.
So **the guess that a line's own work was mostly waste was wrong.** A line spins for the last 40 µs before an answer, and so uses its whole core from about 1,500 checks a second. What counts is how full it can be and still keep time.

## What changed

1. **Orders and replies are frames, encoded by hand.** A station passes replies on unread. An order has only the passes of that station's verifiers. A visit has no timer, goroutine or reflection.
2. **A job is a coroutine,** which the line starts when nothing is due. As goroutines, a batch of jobs all ran before the next answer could leave. Stand-ins get no signatures.
3. **A line never waits for its pool.** It used to write each reply by itself, and stopped when 64 KB were unread.
4. **A station has the lines that its own verifiers need,** and areas weigh those too. On machines a verifier took 0.04 cores at 20 exchanges a second, 0.09 at 270 and 0.2 at 2,300, which is the curve in `verifierCores`.
5. **A host writes about 4,000 times a second at most,** however many stations there are. That wait is taken out of the trip to the backend, as far as it reaches.
6. **Reserve lines** take orders when the others have 48 not yet started.

The first three were timed together, in `BenchmarkLine`, three times in turn with e260b199 on four cores of a crowded machine:

| One line | Before | After |
|---|---|---|
| Five verifiers: µs a check when full | 202, 254, 253 | 178, 228, 222 |
| Late at p99 at 4,000 a second, µs | 164, 833, 843 | 120, 233, 260 |
| Two of the five, as at a station: µs when full | 119, 159, 162 | 103, 122, 123 |
| Late at p99 at 4,000 a second, µs | 91, 124, 143 | 41, 75, 113 |

With reserves, the same overloaded pool took 94, 112 and 117 µs a check, and was 5 to 9 ms late at p99. So they trade confirmed checks for ones that are not missed, and only while a line is behind.

## Five small verifiers on one machine

`hot-five-small --seconds 24`, which ends before its faults, ran three times in turn on 32 quiet cores of an AMD EPYC. The product was d28a2702's on both sides. The new lab also has a cheaper generator, which gave back 1.3 cores.

| At 18,000 a second | The lab of e8ba5ada | d28a2702 |
|---|---|---|
| Late at p99, ms | 0.86, 0.17, 0.22 | 0.046, 0.046, 0.045 |
| Queued for a line at p99, ms | 278, 6.9, 9.2 | 4.4, 3.9, 2.9 |
| Confirmed, % of the provable | 91.1, 95.7, 95.2 | 96.5, 96.5, 96.5 |
| Missed in a million | 0, 0, 7,472 | 0, 0, 0 |
| The wait at p99, ms | 397, 100, no verdict | 107, 99, 94 |
| The machine's idle share, % | 12, 13, 14 | 18, 17, 18 |

The six lines still spin on six cores, so **their CPU time has not fallen.** Fewer lines were not tried.

## What failed, or was not built

| Option | Result |
|---|---|
| Reading the line's socket outside epoll (a4733514) | 221 and 216 µs against 214 and 217. |
| Lines that never sleep | On five of eight stations of one run. No difference showed beside the hosts' noise. |
| One system call for several datagrams | Not built. Entering the kernel is a tenth of a send, and answers to one verifier are seldom due together. |
| Dropping the visits that queue at a station | Not built. It would turn the lab's lateness into quick verdicts. |

## The question for machines

Four cores here cannot hold a station beside its verifiers. On virtual machines with tunnels: how full may a station be, should a line sleep, and does a short measurement before a run find the machines that their hosts will starve?
`three-sites` at 18,000 a second on about 20 machines is the smallest run that can say.

It ran for 30 s on 22 machines of family 26: three for the load, eight for verifiers, six coordinators and five replicas, with real delays between the zones. The product was that of f2f12d84 in all three runs, in this order.
The new lab had changes 1 to 4, and also no proxies before replicas. No cheater passed.

| | New lab, profiled | New lab | The lab of e260b199 |
|---|---|---|---|
| Hosts took, mean and most, % | 15, 46 | 11, 45 | 10, 28 |
| Lines, µs a check | 653 | 699 | 1,107 |
| A station's process, cores | 0.3 | 0.3 | 0.5 |
| Late at p90 and p99, ms | 0.11, 4.3 | 0.05, 3.0 | 0.12, 2.2 |
| Queued for a line at p99, ms | 1,572 | 616 | 66 |
| In the verifier that reported last, p50 | 12 | 16 | 64 |
| The wait at p50 | 155 | 123 | 269 |
| Missed in a million | 135,342 | 19,109 | 55,489 |
| Confirmed, % of the provable | 80 | 87 | 71 |

- Cores that lines give back go to verifiers, which halves the typical wait.
- **Fewer lines made a starved station worse.** A host took 40 to 70% of one for 20 s, and checks queued for its only line. That is the reason for the reserves.
- Lateness at p99 is the hosts', and no lab inside the machine can mend it.
- A station's process spent two thirds of its time waking threads, so it now has one.
- **The gauge foresees little.** Its rank correlation with the share stolen in the next run was 0.31 and 0.26, and 0.6 with itself five minutes later. It did find the worst machine twice, at 76 and 54%.
  But one that lost 1% to the gauge lost 70% twenty seconds later. So spares help, and cannot keep one starved machine from deciding a run.

## The second question

Do the reserves keep a starved station from queueing, and how many machines does the herd need? Half of it, with its fault, on 12 stations is the smallest run with stations as full as the herd's.

d28a2702 ran once each on 27 machines: four for the load, 12 for verifiers, six coordinators and five replicas. Two spares replaced machines that lost 51 and 35% to the gauge. No cheater passed.

| | `three-sites`, 35 s | Half of `herd`, 55 s |
|---|---|---|
| Hosts took of the worst station and coordinator, % | 29, 58 | 27, 56 |
| Verdicts a second at the peak | 18,090 | 32,724 of 50,077 |
| Missed in a million | 88 | 284,119 |
| Confirmed, % of the provable | 96.1 | 62.1 |
| The wait at p50 and p99, ms | 95, 250 | 375, no verdict |
| Late at p90 and p99, ms | 0.04, 1.3 | 0.04, 1.8 |
| Queued for a line at p99, ms | 13 | 113 |
| Cores of lines, verifiers, coordinators and replicas | 11.8, 28.7, 11.6, 3.6 | 25.3, 35.7, 19.1, 4.4 |
| Stations' machines, % idle | 22 to 56 | 5 to 24 |

- No station queued as before, but none was starved as badly, so the reserves' gain is not established.
- The half herd's first limit was the product's: 537,806 of 575,253 refusals came from full coordinators, at about 8,000 checks a second each. Twelve stations were too few as well, since verifiers lagged.
- A station's machine spends 1.4 cores on its tunnel, its proxy and the station's process. With one thread that process takes 0.25, which is little gain.
- The gauge did foresee the two starved coordinators, at 34 and 53%. They had no spare in their zone.

## The third question

Do nine coordinators and 14 stations carry half of the herd, now that coordinators are cheaper, each zone has a spare, and stations' verifiers keep their priority?

b67433b4 ran once each, with profiles, on other machines. **They were a far worse draw, so the question is not answered.** The gauge's median was 1,500 against 1,920, and four spares replaced machines that lost up to 56%. No cheater passed.

| | Half of `herd`, on 31 machines | `three-sites`, on 25 |
|---|---|---|
| Hosts took, mean and most, % (before: 11, 58) | 20, 68 | 24, 62 |
| Verdicts a second at the peak | 21,015 of 50,077 | 17,696 |
| Missed in a million | 655,958 | 329,677 |
| Confirmed, % of the provable | 24 | 60 |
| Late at p99, ms | 5.7 | 7.1 |
| Queued for a line at p99, ms | 1,064 | 324 |
| The proxies' lateness at p99, ms | 53 | 27 |

- **The lab was a limit again.** In the half herd two stations lost 57% and queued in spite of their reserves. In `three-sites` one of two load machines lost 62%.
- The ledger refused 859,843 asks. Its replicas had four cores, and two of them lost 47 and 68%.
- Two changes were in these runs, and both are undone, since they may have made it worse and showed no gain. Verifiers kept their priority (124e2a6f), which had halved their wait for a core on one machine; one starved station's proxy then got a third of its usual CPU.
  And stations had a sixth fewer lines, so that reserves worked even where the host took 2%.

## What stands in the way

**Three times cheaper is not shown.** On the same machines the lines went from 1,107 µs a check to about 680 at 18,000 a second, and they took 773 for each verdict of the half herd. The herd's 28 stations should have about 56 lines, which is 560 µs against 1,490 if every check gets a verdict. That is an estimate.
A line's own work fell by only 10 to 25%, and 60% of what is left is the floor.

**A machine that loses over half of its time decides a run,** if it holds a station. Its verifiers are starved with it, and cannot be moved. Spares cannot prevent that. A figure of record needs quiet machines, or several runs.
