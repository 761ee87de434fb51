# A sign of life from after the submission

| Option | Outcome |
|---|---|
| Distrust beats only in a grace period | Not built. It leaves 700 ms in which a frozen verifier counts. |
| A verifier reports when it lost all coordinators | Not built. It needs a new format, and cannot tell its own cut from their stall. |
| **Call the verifiers that reported, and share calls under load** | Kept. The format is unchanged. |

## Cost

All nodes and the lab shared four cores of a busy machine, on a map slowed 10 times. Each cell is before, then after. [The peak of 18,000 a second](performance-0.5.0.md#18000-a-second-with-the-roll-call) was run later.

| Run | Hinted and provable, confirmed | Wait p50, ms | Verifiers' CPU a check, µs |
|---|---|---|---|
| `smoke`, on two cores | 98.8, 98.5% | 217, 220 | 1,971, 2,294 |
| `copies-and-liars`, scale 0.02 | 99.5, 99.1% | 122, 122 | 32,390, 29,399 |
| Ohio, 250 a second | 99.7, 99.7% | 95, 115 | 3,268, 3,707 |
| Ohio, 500 a second | 99.7, 93.0% | 108, 197 | 2,154, 2,460 |
| `hot-five`, scale 0.05 | 83.6, 81.1% | 254, 326 | 751, 875 |
| The same again | 83.7, 79.1% | 258, 323 | 759, 821 |
| `cheaters`, scale 0.05 | 88.1, 72.9% | 259, 414 | 13,404, 15,591 |

No run confirmed a cheater. The share falls where the four cores are nearly full. In the second `hot-five`, 2.3% of asks were refused because verifiers were full,
though each used under a fifth of a core. The cause was not established. Real links add a round trip to the furthest verifier, which these runs lack.

On a quiet machine with 32 cores, 0.4.0 and 39d6dd4d were run in turn, three times each. These figures include the replicas' second sync.

| Run | 0.4.0 | 39d6dd4d |
|---|---|---|
| `daily --seconds 10`: wait p50, ms | 16.0 to 16.3 | 20.1 to 20.8 |
| The same: confirmed | 45.9% | 45.3 to 45.9% |
| `gameday --scale 0.5 --seconds 23`, which fills the machine: verdicts a second, of 9,003 | 8,289 to 8,977 | 7,436 to 8,282 |
| The same: coordinators' CPU a check, µs | 786 to 835 | 1,022 to 1,050 |
| The same: verifiers' | 1,823 to 2,027 | 2,151 to 2,259 |
