# What the fixes of 0.6.0 cost

[The last section](#near-the-release) has the newest runs.

**The first runs do not settle it.** Both releases overloaded the machine, and runs of one program differ far more than the programs do. None of them met the target for the wait, and none confirmed a cheater or broke a promise.

## Method

0.5.1 (8cff8e7d) and 8263320f took turns three times, 0.5.1 first and with no warm-up. The lab of 8263320f ran both, so only the product differs. Later fixes of 0.6.0 were not timed.

    bin/regionlab run gameday --scale 0.3 --seconds 27 --program PROGRAM --out DIR
    bin/regionlab run three-sites --scale 0.2 --seconds 30 --program PROGRAM --out DIR

The machine was a fresh AMD EPYC virtual machine with 32 cores and 128 GiB, which ran every node and the lab, and nothing else. Its host had other guests, and its cores often waited for the host's:

| Turn | 0.5.1 | 8263320f |
|---|---|---|
| Length, s | 132, 131, 119 | 404, 407, 123 |
| CPU used, s | 1,881, 1,836, 1,750 | 3,315, 3,470, 1,787 |
| The cores' wait for the host, s | 408, 431, 227 | 938, 779, 340 |

The first two turns of 8263320f include [the upgrade's drill](cluster-version.md#the-pause-in-verdicts). The third had no time for it. In [the runs of 0.5.1](performance-0.5.1.md) the cores waited 6 to 55 s in a turn.

Each cell has the three runs in order. Misses and shares are of the whole run's honest checks, and the rest is at the peak. A wait is endless if the check got no verdict.
Asking and submitting count only checks that got one.

## `gameday`, with 5,408 checks a second due

| Figure | 0.5.1 | 8263320f |
|---|---|---|
| Verdicts a second | 4,230, 4,949, 5,403 | 5,080, 5,367, 4,905 |
| Missed in a million, of 91,458 | 691,126, 622,264, 0 | 108,050, 0, 508,037 |
| With a verdict, % | 82.93, 95.31, 100 | 97.09, 100, 93.38 |
| Confirmed, % of the provable | 8.22, 14.67, 97.49 | 31.34, 96.64, 11.70 |
| Cheaters confirmed | 0, 0, 0 | 0, 0, 0 |
| Wait at p50, ms | 2,084, 1,303, 88.6 | 657, 66.5, 1,175 |
| Wait at p99, ms | endless, endless, 226 | endless, 217, endless |
| Asking at p50, ms | 554, 278, 6.0 | 114, 4.0, 230 |
| Submitting at p50, ms | 460, 317, 37.7 | 283, 26.7, 426 |
| A replica's sync at p50, ms | 8.4, 8.2, 1.3 | 7.4, 1.2, 10.3 |
| Coordinators' CPU a check, µs | 955, 915, 1,014 | 941, 1,033, 920 |
| Verifiers', µs | 2,746, 2,368, 2,462 | 2,465, 2,494, 2,368 |
| Replicas', µs | 261, 191, 321 | 194, 321, 187 |
| Cores used by nodes and lab | 21.5, 21.7, 27.1 | 23.2, 27.5, 21.4 |

Each program had one run with no miss. In those two, a check took 2% more of coordinators' CPU with 8263320f, 1% more of verifiers' and the same of replicas'. One pair shows no more than that the cost is probably small.

Those two runs used 27 cores. The four bad ones used only 21 to 23 though work was waiting, and their syncs took about seven times as long. That fits a host that held back CPU or disk, but the wait for the host is known only for whole turns.

## `three-sites`, with 3,625 checks a second due

These are its first runs with the whole fleet, at a fifth of its peak.

| Figure | 0.5.1 | 8263320f |
|---|---|---|
| Verdicts a second | 2,775, 2,457, 1,473 | 440, 1,809, 3,601 |
| Missed in a million, of 71,907 | 196,282, 483,472, 708,972 | 952,300, 726,870, 2,782 |
| With a verdict, % | 80.66, 80.91, 46.63 | 21.16, 56.15, 100 |
| Confirmed, % of the provable | 77.74, 70.04, 32.61 | 8.94, 32.95, 98.13 |
| Cheaters confirmed | 0, 0, 0 | 0, 0, 0 |
| Wait at p50, ms | 375, 1,035, endless | endless, endless, 310 |
| Wait at p99, ms | endless, endless, endless | endless, endless, 884 |
| Asking at p50, ms | 16.5, 56.7, 34.0 | 45.4, 31.2, 11.4 |
| Submitting at p50, ms | 258, 678, 508 | 4,879, 709, 264 |
| The roll call at p50, ms | 73, 196, 125 | 245, 174, 63 |
| A replica's sync at p50, ms | 1.7, 3.5, 3.5 | 7.9, 2.1, 1.4 |
| Coordinators' CPU a check, µs | 1,691, 1,824, 2,720 | 7,739, 2,462, 1,349 |
| Verifiers', µs | 3,826, 4,416, 5,468 | 17,669, 5,585, 3,245 |
| Replicas', µs | 596, 576, 1,005 | 2,390, 749, 424 |
| Cores used by nodes and lab | 23.7, 22.3, 17.5 | 15.2, 21.2, 25.6 |
| The proxies' lateness at p50, ms | 2.0, 10.4, 3.6 | 24.3, 8.2, 2.8 |
| The same at p99, ms | 115, 186, 167 | 266, 220, 113 |

CPU a check is over the verdicts, so it rises as fewer are given.

Even in the best run, the lab's proxies were 53 ms late at p90, and a check crosses them several times. So these waits say little about the product at those distances.
8263320f had the best run and the two worst. Three runs this noisy neither show that it is worse, nor rule it out.

## Wrong guesses, and what is open

- I guessed that 32 cores would hold both scales. They left no room for a busy host. Next time try `gameday` at 0.15 and `three-sites` at 0.05, and trust a run only if the proxies are on time.
- Overload did not stay near what the machine could do. In `three-sites`, verdicts fell to as little as an eighth of the best run's, and submitting took seconds, where admission should have refused early. Whether the product or the late proxies caused that was not examined.
- The question for separate machines: what are the wait and the misses of `three-sites` at its peak, when the lab's links are on time?

## After the roll call by datagram

4a96b382 and 0.5.1 ran in turn, three times each, on an idle machine with 32 cores. Both ran under the lab of 4a96b382, so both had its client and prover. The proxies were under 0.6 ms late at p99, and no cheater passed.
The new side has [the roll call](roll-call-datagrams.md), [two syncs](syncs-together.md) and all else of its day. These runs do not part their gains, except for the stage `call`.

| `gameday --scale 0.3 --seconds 27` | 0.5.1 | 4a96b382 |
|---|---|---|
| The wait at p50, ms | 194, 72, 63 | 40, 40, 37 |
| At p99 | 575, 173, 140 | 90, 87, 82 |
| Submitting at p50 | 82.1, 30.4, 26.2 | 13.6, 13.7, 11.9 |
| The stage `call` at p50 | 21.4, 10.2, 9.0 | 1.3, 1.4, 1.1 |
| Confirmed, of the provable with a hint | 87.3, 98.1, 98.5% | 97.1, 99.0, 97.5% |
| Missed in a million | 1,345, 0, 0 | 0, 0, 0 |
| Coordinators' CPU a check, µs | 977, 1,031, 1,016 | 979, 961, 973 |
| Replicas', µs | 329, 333, 332 | 382, 382, 389 |

| `three-sites --scale 0.1 --seconds 25` | 0.5.1 | 4a96b382 |
|---|---|---|
| The wait at p50, ms | 66.5, 67.7, 63.0 | 60.3, 58.6, 58.5 |
| At p99 | 126, 125, 121 | 118, 116, 116 |
| Submitting at p50 | 44.4, 44.3, 42.5 | 39.4, 38.3, 38.4 |
| The stage `call` at p50 and p99 | 11.1 and 42 | 7.4 and 37 |
| Confirmed, of the provable with a hint | 98.0, 94.3, 98.3% | 98.3, 98.5, 98.6% |

Judging now comes before `call`, and overlaps the flight, so that stage overstates the gain a little. The new side missed no check in `three-sites`, nor did the old.

Submitting in `gameday` takes 0.45 times as long, by the medians. Coordinators' CPU has barely moved, and replicas use 15% more, probably for the note's copy.
`three-sites` misses 100 ms even at a tenth of its peak. Its calls are now near light's 7 and 29 ms, so what is left is the rest of submitting: about 31 ms at p50, where a majority is 11 ms away. That has not been split yet.

## `bad-night`

Each side ran three times at `--scale 0.3`, which is 930 checks a second, on 27 cores, with the new lab and so with clients that hedge. No cheater passed.
**The sides did not run in turn, or on one machine.** In the turns that were planned, the new side also played the upgrade's drill, and all three reached their limit of 200 s with nothing printed.

| | 0.5.1 | 5eaf2eaf |
|---|---|---|
| Missed in a million, leaving out the loss of a majority and the 2 s after it | 112,642, 112,789, 113,608 | 11, 0, 0 |
| Missed in a million, in all | 151,118, 151,199, 152,023 | 10,922, 5,776, 4,444 |
| The longest pause, s | 16.3, 16.3, 16.4 | 1.5, 1.3, 1.2 |
| The pause when the leader's disk slows, ms | 556, 568, 556 | 363, 367, 331 |
| Confirmed, of the provable with a hint | 86.0, 86.0, 85.7% | 93.1, 98.9, 99.4% |
| The cores' wait for their host, s | 25, 64, 218 | 935, 178, 6 |

Nearly all of the gain is [the restart beside an absent replica](restart-beside-a-dead-replica.md). With hedging clients, 0.5.1 too missed nothing while a coordinator's disk or link was slow.
The first new run, on a busy host, confirmed under 95% of the provable, so its 11 does not meet the target.

## Near the release

Measured by one engineer, a model. Unused verifiers [now rest](fleet-cost.md) and admission is new, so the question was whether `bad-night` had got worse. It has not.

0.5.1 and the new side took turns three times, 0.5.1 first and with no warm-up, both under the new side's lab (`--program`). Each of the two comparisons had one fresh AMD EPYC virtual machine with 32 cores.
Every run is here. No cheater was confirmed, and no promise broken.

### b2103207

This is before [the review's fixes of resting](review-rest-and-credits.md). These two scenarios were not run again with them.
The cores' wait for their host was 1,259, 5 and 469 s in 0.5.1's turns, and 4, 97 and 114 s in the new side's. **That favours the new side.** The fair pair is 0.5.1's second run and the new side's first.

| `three-sites --scale 0.1 --seconds 25`, 1,795 a second | 0.5.1 | b2103207 |
|---|---|---|
| The wait at p50, ms | 113, 45.7, 51.5 | 41.4, 40.7, 40.5 |
| At p99 | 255, 100, 107 | 94.2, 93.5, 93.2 |
| Submitting at p50 | 67.5, 27.8, 31.6 | 23.6, 23.1, 23.0 |
| Missed in a million | 0, 0, 0 | 0, 0, 0 |
| Confirmed, % of the provable | 87.75, 98.21, 97.56 | 98.34, 98.34, 98.44 |
| Coordinators' CPU a check, µs | 2,409, 2,880, 2,801 | 2,641, 2,789, 2,691 |
| Replicas' | 1,213, 1,540, 1,418 | 1,756, 1,860, 1,822 |
| Verifiers' | 5,332, 4,447, 4,510 | 3,757, 3,843, 3,584 |
| The proxies' lateness at p99, ms | 7.5, 2.0, 2.2 | 0.9, 0.7, 0.6 |

In the fair pair the product gains 4 ms at p50 and 6 at p99. Verifiers use 16% less CPU, and replicas 14% more.
0.5.1 itself waits about 20 ms less than under the lab of 4a96b382, so most of the fall since then came from the machine, or from the lab with its client and prover, and not from the nodes.

| `bad-night --scale 0.3`, 929 a second | 0.5.1 | b2103207 |
|---|---|---|
| Missed in a million while a majority ran | 112,260, 112,323, 112,168 | 0, 0, 0 |
| Missed in a million, in all | 150,945, 150,751, 150,812 | 3,722, 4,475, 4,698 |
| The longest pause, s | 16.28, 16.27, 16.28 | 1.16, 1.18, 1.22 |
| The pause when the leader's disk slows, ms | 322, 555, 603 | 292, 292, 340 |
| The pause when the leader is killed, ms | 102, 107, 118 | 99, 138, 119 |
| Confirmed, % of the provable | 77.13, 86.17, 84.06 | 99.37, 98.81, 99.24 |
| The same in the worst fault's window | 0, 0, 0 | 94.00, 93.36, 98.00 |
| The same in the worst of a verifier's six pauses | 10.86, 88.23, 77.58 | 94.00, 94.00, 98.00 |
| The wait at p50, ms | 67.0, 33.6, 42.9 | 29.1, 30.0, 30.9 |
| At p99, with the faults | endless each time | 704, 744, 748 |
| Coordinators' CPU a check, µs | 3,854, 3,458, 3,886 | 2,983, 3,179, 3,236 |
| Replicas' | 2,610, 2,746, 2,856 | 3,146, 3,213, 3,222 |
| Verifiers' | 4,328, 3,209, 3,741 | 2,691, 2,849, 2,902 |
| The proxies' lateness at p99, ms | 7.0, 0.7, 2.5 | 0.3, 1.2, 0.8 |

Each run has about 93,850 honest checks with a majority. Two new runs had a window under 95%: both the first pause of a verifier, and the second also a coordinator's slow disk.
That window had 99.4% in the other two runs, and the cause was not examined.

### 1e3c32d9

| `hot-five --seconds 40`, 18,052 a second | 0.5.1 | 1e3c32d9 |
|---|---|---|
| The wait outside faults at p50, ms | 616, 130, 88.5 | 216, 115, 77.2 |
| At p99 | endless, endless, 184 | endless, 239, 161 |
| Verdicts a second | 15,924, 17,786, 18,048 | 15,701, 17,995, 18,083 |
| Missed in a million | 204,532, 12,796, 171 | 109,628, 4,083, 587 |
| Asks refused because the verifiers were full | 66,330, 8,129, 113 | 69,439, 2,597, 370 |
| Checks missed while cpr-1 was paused, of about 90,500 | 4,475, 0, 104 | 14,923, 1,064, 357 |
| The same while den-1 was dead, of about 91,500 | 7,221, 0, 0 | 17,724, 0, 0 |
| Confirmed, % of the provable | 68.58, 83.72, 86.72 | 70.07, 85.50, 85.58 |
| Coordinators' CPU a check, µs | 311, 291, 288 | 328, 302, 298 |
| Replicas' | 102, 91, 93 | 94, 93, 96 |
| Verifiers' | 602, 554, 524 | 594, 521, 498 |
| The cores' wait for their host, s | 40, 5, 1 | 76, 2, 2 |

**Both releases miss 100 ms, and 100 in a million, in every run.** Each run had a shorter median wait than the one before it, whichever program ran, so the machine drifted and these do not rank the two.
In each pair the new side missed more while cpr-1 was paused. That was not examined. Almost nobody is confirmed while den-1 is dead, which is most of the shortfall in the four better runs.

`homes --scale 0.5 --seconds 10` ran on the new side only, with 2,864 honest checks. None was missed, and **none was confirmed**.

| | `--map broadband` | `--map mobile` |
|---|---|---|
| The proven distance from the region at p50, km | 1,447, 1,447, 1,443 | 4,143, 4,110, 4,127 |
| At p99 | 2,261, 2,279, 2,275 | 6,004, 5,988, 5,950 |
| Provers outside that prove as little as that p99, % | 70.1 each time | 100 each time |
| Relays that do, % | 39.1, 39.2, 39.1 | 54.0, 53.9, 53.9 |
| The wait at p50, ms | 102, 100, 102 | 219, 218, 219 |
| At p99 | 176, 182, 179 | 344, 349, 353 |
