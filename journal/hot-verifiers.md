# Five verifiers under the whole peak

`hot-five` was refused above 13,000 checks a second with its busiest verifier at 1.55 cores, and `overload` had never held
at full rate. `overload` now meets all but its limit on the swing. `hot-five` reached about 14,000 of its 18,000 with several loops, and all of it
with [a third core](#a-third-core) for each verifier.

Everything here ran on 32-core AMD EPYC KVM guests. "Idle" guests ran nothing else, but their hosts did: "host wait" is the
seconds that the guest's cores waited for the host's in one pair of runs, and it explains most of the spread.

    bin/regionlab run hot-five --seconds 14 --out DIR     # the peak starts at 10 s, before any fault
    bin/regionlab run overload --seconds 20 --out DIR     # the peak starts at 12 s

## What was in the way

| Cause | How it showed | Change |
|---|---|---|
| One loop made every socket call. | 40% of a verifier's CPU was on it, and `Busy` was its share alone. | Several loops: sockets on one port, dealt by the challenge's last byte, sharing one engine (7a07d1f). |
| The lab took a single host for one without nodes. | `overload` gave the link 20 cores, and 7 to the generator, coordinators and replicas together. Asks queued for seconds. | The link gets a third. |
| The guest's kernel keeps busy threads on one core. | Verifier threads waited as long as they ran. Two that only spun, with two cores to themselves, stayed on one for 10 s. | A loop moves itself to its own core, and the lab gives few verifiers their own (9bbc910). |
| Limiters closed on a reading of 50 ms. | Readings swung from 0.6 to 1.0 at a steady rate. | A steadier reading, and a target of 95% (067c6dd). |

The loops share an engine because it is 7% of the work, and one record of passes then needs no argument about which
socket a hello reaches. Sharing it opened one hole: a repeated probe could leave by another loop before the first copy was
stamped, and shorten a trip. A probe is now repeated only once it has been written.

## Idle guests, alternating

Verdicts a second are the range over the peak's seconds. "Confirmed" is of the provable checks that got a verdict.

| Commit | Host wait | `hot-five` | Confirmed | `overload` | Confirmed | Retry-later p99 ms |
|---|---|---|---|---|---|---|
| One loop, ae31162 | 132 | 6,865 to 7,849 | 88.6% | 3,119 to 5,945 | 92.7% | 2,828 |
| | 226 | 4,751 to 5,475 | 86.0% | 1,867 to 4,165 | 32.4% | 3,574 |
| | 56 | 9,159 to 9,985 | 95.4% | 968 to 5,466 | 42.1% | 3,441 |
| Loops, 7a07d1f | 112 | 8,297 to 9,301 | 95.2% | 2,562 to 5,019 | 75.5% | 4,068 |
| | 87 | 8,368 to 8,988 | 94.3% | 2,387 to 8,981 | 65.6% | 2,287 |
| | 18 | 10,948 to 12,025 | 97.0% | 2,300 to 7,675 | 59.7% | 2,987 |
| Own cores, 9bbc910 | 184 | 12,455 to 13,510 | 96.7% | 1,249 to 2,493 | 87.7% | 194 |
| | 184 | 10,004 to 12,132 | 93.9% | 5,489 to 7,284 | 98.4% | 27 |
| | 126 | 8,928 to 12,897 | 94.0% | 5,031 to 7,298 | 98.0% | 47 |
| Steadier limiters, 067c6dd | 28 | 14,021 to 14,504 | 95.9% | 5,203 to 8,163 | 94.7% | 37 |
| | 56 | 12,244 to 13,685 | 95.6% | 6,393 to 7,250 | 98.5% | 35 |
| | 172 | 8,961 to 9,612 | 87.5% | 6,462 to 7,683 | 97.3% | 46 |

The first two commits were one series of runs and the last two another. The second had less host wait on the side of the steadier
limiters, so their gain is not proven. The 13,000 that started this came from a quieter host than any here.

In the last six runs of `overload` the small tenant got all its verdicts. At 067c6dd no verifier passed 142 MB and no
coordinator 93 MB, and the worst second was 36%, 12% and 16% under the best, against a limit of 10%. In a run of all 50 s on
a shared guest, refusals ended in the second that the flood did.

`hot-five` did not fit this machine at 067c6dd. In its best run a check cost 584 µs in verifiers, 272 in coordinators, 119 in replicas
and 187 in the generator. At 18,000 a second that is 21 cores, beside the link's 10, and each verifier would need 2.1 cores
of its 2. Of a verifier's time, signatures are half and the kernel's sockets over a third.

## One core, and 400 verifiers

On an idle guest with host waits of 1 to 24 s, alternating. c8881db has the loops and the lab's first changes.

    go test ./internal/verifier -run - -bench 'Serve/cores=1/rate=1[08]000' -benchtime 1x
    bin/regionlab run kickoff --scale 0.5 --seconds 25 --out DIR

| | ae31162 | c8881db |
|---|---|---|
| One core, measured of 10,000 offered | 9,988; 10,000; 9,508 | 10,003; 10,003; 9,999 |
| The same of 18,000 | 11,733; 11,303; 11,728 | 11,465; 11,843; 11,795 |
| `kickoff` p99 in ms | 153; 92; 76 | 97; 84; 79 |
| Hinted, provable checks confirmed | 93.8%; 95.4%; 95.5% | 95.3%; 95.6%; 96.1% |
| Verifiers' µs a check | 1,435; 1,324; 1,312 | 1,316; 1,307; 1,294 |
| The link's µs a check | 677; 668; 669 | 729; 736; 736 |

So one core alone serves over 10,000 a second, and already did: the earlier miss was a busy machine's. With the whole lab
running, an exchange costs 115 to 130 µs, and a one-core verifier in `overload` serves about 7,000. The link costs more since
it spins through waits of under 60 µs, to spare the verifiers waking it.

## The faults

`hot-five` ran whole only on a shared guest at a load of 36 to 53, where it was overloaded before any fault. At full rate it
gave 3,598 verdicts a second and at `--scale 0.5` 5,587, and neither run broke a promise. Without Albuquerque, or without
both Wichita and Salt Lake City, nothing was issued, and verdicts resumed within a second of a return. "Normal within 2 s"
could not be judged: at half rate the lab gave 0 to 16 s, and at full rate never.

## Tried on a shared guest

Single runs of `hot-five`, with other work keeping the load at 20 to 30. None of the losers was committed: each was a few lines.

| Loops and cores | Verdicts a second at the peak |
|---|---|
| One loop with signatures checked beside it, any core (load 45 or more) | 7,400 |
| Loops, any core | 11,400 and 10,400 |
| The same, pausing in `nanosleep` | 11,700 and 8,600 |
| The same, on 12 cores kept for the verifiers | 12,000 |
| The same, three of the 12 each | 8,000 |
| The same, two cores each | 10,300 |
| Two cores each, spinning between turns | 9,700 |
| Two cores each, moving to its own, `nanosleep` | 14,900, at 110 µs an exchange |
| The same, left pinned | 14,900, at 108 µs |
| **Two cores each, moving to its own, Go's poller** | 16,000 at 95 µs, then 12,700 |

The last was kept because it was the cheapest and adds no second way to wait. Fixed cores are worse when others use them: at
a load of 50 or more, runs with two or three cores each gave 3,600 to 4,700.

## A third core

The link had a third of the machine, and two thirds of a line's time was spinning. Commit d36c76f makes the layout a setting. Two runs
each, on an idle guest of EPYC family 25:

| `hot-five` | p99 ms |
|---|---|
| Two cores for each verifier | Endless: 14,714 and 16,028 verdicts a second |
| Three each, 8 lines | 191; endless |
| Three each, 7 lines | 158; 159 |
| The same, with turns of 64 packets instead of 128 | 127; 145 |
| **Three each, 6 lines** | 101; 103 |

| `kickoff --scale 0.5` | p99 ms |
|---|---|
| 7 lines, every node on the other cores | 235; 81 |
| 5 lines | 84; 96 |
| **5 lines, and the verifiers on cores apart from the other nodes** | 71; 70 |
| 5 lines, and 20 ms for extra probes instead of 30 | 89; 72, and 0.6 points fewer confirmed |

So turns are of 64 packets, the link gets a fifth of the machine, and verifiers three fifths of the rest. **This is a gain in the lab's layout, and not in the
product:** a check costs the same CPU as before. Real verifiers never share cores with coordinators, so it is also the truer layout.

Two more were tried and not committed. A timer descriptor straight in the poller saved about 1% of a verifier's CPU. Less luck in picking
saved none, and failed the test of a hot town.

A verifier also reported its pauses as load: frozen time counted as work, and the hellos that lay through it as refusals. Coordinators
then refused up to half of a region's checks for 1.1 s after its return. Since 6e0e652 they refuse none.

## Wrong guesses

- **`hot-five` needed a cheaper verifier.** It needed the cores that the lab was spinning on.
- **The loop was the limit.** It was one of three, and more loops alone left the busiest verifier at the same 1.5 cores.
- **Refusing 47,000 asks a second would swamp the coordinators.** Their pressure stayed under 0.03, and a refusal costs them
  about 20 µs.
- **The curve library's 5 kB an exchange was worth removing.** Allocation is under 3% of a verifier's time.
