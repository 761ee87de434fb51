# The lab's link

## The problem

The link has to hold about 40 packets a check, never release one early, and release answers within 0.1 ms. Whatever it is
late by counts as distance, so its lateness lowers the confirmed share, and its CPU comes out of the cluster's.

The machine is a 32-core KVM guest (AMD EPYC). A small C program gave the costs that decide everything else:

| Step | Cost |
|---|---|
| A loopback send that wakes nobody | 4 µs |
| A send that wakes a thread on an idle core | 15 µs |
| `ppoll` with timer slack 1, for 30 to 750 µs | 25 to 38 µs of CPU; 29 to 56 µs late at the median |
| `epoll_wait` with nothing ready | 0.2 µs |

So a line sleeps until 40 µs before an answer is due, and spins from there. Hellos, reports and retry timers are not
timed, cost no spinning, and give way to answers.

## Where a line runs

`regionlab run kickoff --scale 0.15 --seconds 22`, one run each, back to back, while other work kept the load average near 50:

| Option | Commit | Lateness p50, p90, p99 in ms | Hinted, provable checks confirmed |
|---|---|---|---|
| A locked thread in the generator's process | c8b8742 | 0.029, 1.6, 8.4 | 68.5% |
| A process for each line, on any core | 5d6cdc0 | 0.046, 0.67, 1.6 | 67.7% |
| A process for each line, on a core that the lab's other processes keep off | ff29950 | 0.007, 0.035, 0.115 | 93.7% |

The third commit also has batched API calls and cheaper verifiers, so not all of its gain is the link's.

- A locked thread stops for the generator's collections: 22 ms of pauses in six of them. Turning the collector off left
  p99 where it was (3.7 and 3.6 ms, threads pinned, in a trial against five verifiers). The runtime also preempts a
  goroutine every 10 ms, and one that is locked returns only by way of a second thread. In that trial the busiest such
  thread spent longer waiting for a core than running.
- A process with `GOMAXPROCS=1`, raw system calls and explicit yields depends on no second thread. Its collector runs
  once in 256 MiB. Passing jobs with `gob` is about 3% of its time.
- Processes alone did not raise the confirmed share. Lines still shared cores with the verifiers that they woke.

On a quiet machine, `regionlab run kickoff --scale 0.5 --seconds 25` at 0e61108 (9,000 checks a second, median of three)
had a lateness of 0.002, 0.019 and 0.049 ms. The lines took 664 µs a check (6.0 cores, spinning included) and the
generator 246 µs (2.2 cores). `hot-five` had a p99 of 0.04 ms at 13,000 a second, on 9.9 cores of lines.

Two cores have none to spare. There `smoke` keeps 1.7 of them busy, and a line with only its fair share fell behind. Three
alternating runs each, on two cores of the busy machine:

| All but the line | Lateness p90 in ms | Provable checks confirmed |
|---|---|---|
| At the line's priority | 62, 21, 196 | 38%, 12%, 1% |
| Niced by 8 | 0.46, 0.34, 0.53 | 88%, 90%, 86% |

Slowed maps were at first left out, as they forgive a late line. The default rule forgives less: on two cores `smoke --slow 10` confirmed 81 and 86% of
the provable in two runs of three, against its test's 90%. With the others niced there too, eight runs gave 99.2 to 99.7%.

The table's runs were niced from outside. With the lab doing it, at 3e4cc0d and under less other load, two runs gave 95% and 93%.

## Signatures

The first estimate had signing as the largest cost: 18 signatures a check.

| `go test ./lab/load -bench .` | Time |
|---|---|
| The product's signer | 16.9 µs |
| A signature whose R comes from a table | 0.94 µs |
| A key summed from the same table | 6.8 µs, where a multiplication took about 40 µs under load |

The signatures are valid and cost a verifier the same. They leak their keys, which guard nothing.

## Wrong guesses

- **A line would carry 4,500 checks a second.** It carries about 2,000 flat out, and is planned at 1,400. In `perf`, 71%
  of its time is the kernel's and 47% is `sendto`, over half of that in waking the verifier. The session and its signing
  are 4%. Little is left to gain without root, so 18,000 checks a second take 13 lines, or a second load host.
- **A late line would only be late.** Its provers repeated every packet, and at 4,000 a second on one line the median
  lateness reached 0.6 s. A call's timers now wait out the line's own lateness, and a line that is behind takes no new
  jobs. The wait shows as "queued for the lab's link".
- **Mutexes would do for open checks.** With tens of thousands waiting for one, 71% of the generator's time in
  `overload` was `runtime.adjustsudogs`: Go 1.26 walks the other waiters whenever it moves one waiter's stack. Checks now
  write their own slots and wait on channels, and it left the profile.
- **Cuts could share the jobs' pipe**, which kept them in order. Behind a backlog they began up to 18 s late. They have
  their own pipe, which a line reads before it sends.
- **Flight time could be four of the longest measured round trips.** That counted verifiers that the prover never waited
  for, and probes that were never sent, and flattered every wait "over flight time".

## Leading unmodified programs to the relay

Verifiers could advertise a shared relay that tells positions apart by source address, but a browser cannot choose its
address. A browser can be given a proxy, but that carries no UDP. Rewriting the challenge serves both, and needs only a URL
and a certificate. The cost is that API calls through the relay are not TLS from end to end. The other two were not built.
