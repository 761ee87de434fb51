# Five small verifiers, on separate machines

## The question

One machine with 32 cores is 87% busy with `hot-five-small`, and the lab's links then run late. Does it meet its marks when the lab has room? That takes twelve virtual machines of 8 cores:
one for each verifier and its delay lines, four for the load, and three for a coordinator and a replica each.

## The answer: neither run can say, and both missed

Each is one run, with [carrying](small-verifiers.md) and profiles on. No cheater passed, and the four promises held.

| | eabf7cb9, two lines for each verifier | 88bf9982, five lines, on other machines |
|---|---|---|
| Missed in a million | 952,510 | 705,243 |
| Verdicts a second, of 17,995 | 17,688 | 5,261 |
| Why | Checks queued 2 s for the lab's lines | Refusals: 645,033 for full verifiers, and 178,686 for full coordinators |
| Hosts took, of the middle and the worst verifier's machine | 6%, 15% | 15%, 35%, and 45% of a coordinator's |
| A verifier's mean cores | 0.72 | 0.59 |
| The last report's delay in its verifier, p50 | 3.5 ms | 14.2 ms |
| The lab's lateness, p99 | 0.5 ms | 3.6 ms |
| A verifier's peak memory | 812 MB | 359 MB |

- In the first run, 5,500 to 6,700 asks a second were refused at about 10,000 a second, as the rate rose. At the peak 97% of verdicts had carried answers.
- In the second, a verifier had one core, and shared it with its machine's tunnel and host. More busy lines may also have made the host take more. That was not separated.
- The first guess, that a machine for each verifier gives the lab room, was wrong. Every station plays each check's whole session, so five stations do the prover's work five times.
