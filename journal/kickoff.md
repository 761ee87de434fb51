# The kick-off, before and after the work on overload and core layouts

40114b9 is release 0.1.0. It is compared here with five later commits, which differ from one another only in small fixes.
Every run is listed, in order. None confirmed a cheater. Two runs of `hot-five` at 40114b9 failed the history checker ([pauses.md](pauses.md)).

Both kinds of guest have 32 cores. EPYC family 26 does about twice the work of family 25 in these runs, which I took for a gain in the
code until I ran 40114b9 on it. "Host wait" is the seconds that the guest's cores waited for its host's in one turn of the scenarios.

**A check costs the same CPU as before.** The shorter waits come mostly from [the lab's layout](hot-verifiers.md#a-third-core), and the
higher share without a hint from [picking](picking.md).

## Family 25, alternating

`kickoff --scale 0.5`, whole:

| Later commit | Host wait: 40114b9, later | p99 ms at 40114b9 | Later | Hinted, provable at 40114b9 | Later |
|---|---|---|---|---|---|
| fdb55c2 | 119 to 273 | 236; 227; 222 | **285**; 97; **354** | | 96.8; 98.6; **94.0** |
| b937939 | 2 to 9 | 130; 107; 86 | 80; 79; 81 | | 98.9 to 99.0 |
| a953b44 | 229, 25; 72, 291; 186, 170 | 153; 744; 162 | 141; 257; 83 | 98.7; 95.3; 98.4 | 98.7; 96.8; 98.9 |
| 0b7e3c9 | 47, 4; 44, 6; 8, 53 | 268; 125; 104 | 78; 80; 95 | 98.3; 98.6; 98.7 | 99.0; 98.9; 98.8 |

On a contended host neither version holds 100 ms, and the later one was worse in two of the first three pairs.

`hot-five`, in the same turns:

| Later commit | Played | Verdicts a second at 40114b9 | Later | Its p99 ms |
|---|---|---|---|---|
| fdb55c2 | Whole | Failed; 13,428; 14,116 | 16,352; 15,364; 16,510 | One return took 2.7 s |
| b937939 | 24 s, before the faults | 14,412; 16,268; 16,576 | 18,057; 18,056; 18,060 | 113; 106; 105 |
| a953b44 | Whole | 11,631, failed; 14,432; 13,341 | 16,502; 16,371; 14,930 | Over flight, outside faults: 107; 204; endless |
| 0b7e3c9 | 24 s | 14,770; 16,363; 16,450 | 18,054; 18,049; 17,611 | 123; 114; endless |

A whole run can give at most about 16,500, since nothing is issued while Colorado is not surrounded.

`overload`, with the worst second's distance under the best:

| Later commit | Verdicts a second at 40114b9 | Later |
|---|---|---|
| fdb55c2 | 8,019, 15%; 8,145, 9%; 8,109, 20% | 8,485, 16%; 7,502, 16%; 8,578, 11% |
| a953b44 | 9,105, 33%; 8,507, 14%; 8,717, 19% | 8,579, 14%; 8,110, 12%; 8,836, 9% |

## Family 26

The first two rows alternated. The others ran alone, and other programs shared up to two cores with 3ebe2c1.

| Commit | `kickoff` at full rate: p99 ms | Hinted, provable | Verifiers' µs | `overload`: verdicts a second, and the swing |
|---|---|---|---|---|
| 40114b9 | 114; 120; 98 | | About 578 | 13,072, 24%; 15,256, 20%; 15,776, 28% |
| fdb55c2 | 87; 76; 78 | 99.4 to 99.5 | About 598 | 14,307, 14%; 15,543, 17%; 15,611, 13% |
| b937939 | 75 | 99.5 | 601 | 17,598, 16% |
| a953b44 | 83; **106**; 84 | 99.5; 99.5; 99.5 | 605; 616; 580 | 16,091, 11%; 17,887, 10%; 15,164, 11% |
| 3ebe2c1 | **142**; **147**; 94 | 98.8; 99.0; 99.4 | 695; 710; 651 | 13,814, 17%; 15,604, 11%; 14,279, 13% |

[performance.md](../docs/performance.md) has the three runs of 0b7e3c9.

At `--scale 0.5 --seconds 25`, alternating with [the baseline](baseline.md), 754d95a. The first series was stopped for a fix, and the host was busy during the second.

| Later commit | The baseline: p99 ms | Hinted, provable | Later: p99 ms | Hinted, provable |
|---|---|---|---|---|
| 3ebe2c1 | 100; 179 | 91.8; 94.1 | 56 | 99.6 |
| 0b7e3c9 | 57; 105; 2,209 | 91.1; 78.3; 56.6 | 66; 68; 64 | 99.4; 99.3; 99.4 |
