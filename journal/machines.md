# Runs on separate machines

## The problem

The machines are virtual, and their traffic crosses tunnels that run on their own cores. That adds 0.5 ms at best, about
2 ms at the median and over 10 ms at p99. A microsecond costs about a quarter of a point of confirmed share, so the share
means nothing until the map is slowed. But a slowed map also multiplies the cost of each lost packet, and makes far checks
outlive their challenge. No one run can show both the share and the wait.

## Every run

All played `kickoff`, with all 400 verifiers, and all kept the four promises with no cheater confirmed. "Over flight" is the
p99 of the wait less the emulated flight time, at the peak and outside faults.

| Commit | Hosts, cores | Slowed | Faults | Due a second | Verdicts | Hinted, provable | Over flight ms | Added to round trips, p50 and p99 ms |
|---|---|---|---|---|---|---|---|---|
| 9034b71 | 15, 96 | 10 | | 7,224 | 7,228 | 32.9% | 170 | 4.5, 20 |
| 9034b71 | 15, 96 | 100 | | 5,432 | 5,360 | 87.2% | 422 | 3.7, 18 |
| 9034b71 | 15, 96 | 200 | three | 2,708 | 2,682 | 93.4% | 138 | 3.7, 14 |
| ca7b341 | 33, 264 | 200 | three | 18,062 | 17,875 | 95.4% | 131 | 2.1, 11 |
| ca7b341 | 33, 264 | 1 | three | 18,062 | 18,066 | 4.4% | 144 | 1.8, 15 |
| ca7b341 | 33, 264 | 10 | | 54,165 | 53,554 | 28.2% | 1,721 | 5.3, 61 |
| 34bc73a | 418, 820 | 1 | | 18,073 | 18,085 | 1.0% | 217 | 6.1, 29 |
| 34bc73a | 418, 820 | 200 | | 18,073 | 17,605 | 93.5% | 161 | 3.0, 17 |
| fdb55c2 | 33, 252 | 1 | three | 18,062 | 18,062 | 6.0% | 52 | |
| fdb55c2 | 33, 252 | 50 | three | 18,062 | | 93.8% | 80 | |
| fdb55c2 | 33, 252 | 100 | three | 18,062 | | 97.6% | 206 | |
| fdb55c2 | 75, 588 | 50 | three | 18,062 | 18,047 | 97.0% | 70 | |
| 40114b9 | 75, 588 | 1 | | 54,165 | 54,192 | | 65 | |
| fdb55c2 | 75, 588 | 1 | | 54,165 | 54,171 | | 63 | |
| fdb55c2 | 75, 588 | 100 | | 54,165 | 53,783 | 93.2% | 125 | |
| fdb55c2 | 75, 588 | 1 | | 72,200 | 72,226 | | 75 | |
| fdb55c2 | 75, 588 | 1 | | 90,287 | 89,961 | | 168 | 5.3 |
| fdb55c2 | 430, 768 | 1 | | 18,073 | 18,074 | 13.4% | 50 | 1.1, 2.3 |
| fdb55c2 | 430, 768 | 50 | | 18,073 | 18,037 | 96.3% | 78 | |
| 0b7e3c9 | 75, 588, new ones | 50 | three | 18,062 | 18,021 | 97.6% | 147 | 0.8, 2.1 |
| 0b7e3c9 | 75, 588 | 1 | three | 18,062 | 18,063 | 22.0% | 49 | 0.8, 1.9 |
| 0b7e3c9 | 75, 588 | 30 | three | 18,062 | 18,053 | 94.8% | 101 | 0.8, 2.1 |
| 0b7e3c9 | 75, 588 | 1 | | 54,191 | 54,132 | 2.4% | 75 | 2.9, 7.6 |
| 0b7e3c9 | 75, 588 | 1 | | 72,243 | 72,233 | 1.4% | 244 | 4.4, 11 |

**The later runs are better because of their hosts, and not the code.** They had EPYC family 26 throughout, and of the 75
hosts, 33 were for the load where the 33 had 14. 40114b9 did as well as fdb55c2 on the same cluster. Blank cells were not kept.

0b7e3c9 missed the wait that fdb55c2 had met when slowed 50 times. The slowing of 30 was chosen after seeing that, and missed both limits
narrowly. The extra wait was all in measuring, and grew with the slowing, as the wait after a lost packet does. Emulated loss already touches
about 2% of checks, so a little real loss would move the p99 a long way; the tunnels' loss was not measured. The code is not the cause on one
machine: `kickoff --scale 0.3 --slow 50 --seconds 35`, alternating, gave 54.5 and 54.7 ms at fdb55c2, and 54.6 and 54.1 at 0b7e3c9.

On a map slowed 200 times, verdicts trail what is due by the seconds that a check takes; they are not refused. A fifth of
Cobalt's checks expire there, since their flight alone is over 30 s.

## What limits it

With 14 load hosts at 54,000 a second, four coordinators used 14.7 of 32 cores, the ledger's leader 1.7, and verifiers 29 of 96. Asking and
submitting stayed at 42 and 52 ms at p99. The wait was in the measuring, with the tunnel's process at 65 to 85% of a core
on the load hosts, and round trips up to 2 s longer than injected.

With 33 load hosts the same limit came at 90,000 a second: the tunnels added 5.3 ms at the median, while coordinators used 19 of 40
cores and the leader 1.7.

## Wrong guesses

- That slowing the map ten times would be enough. 4 ms is then still 40 km.
- That one machine for each verifier would give cleaner round trips. At 34bc73a they were three times longer. I blamed
  the 400 peers of the load hosts' tunnels, and that was wrong too: with as many peers, faster hosts added only 1.1 ms.
