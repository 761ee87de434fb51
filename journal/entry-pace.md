# One entry in 4 ms

## The problem

At 4,500 checks a second the replicas spent about 500 µs on a check, where a full leader spends 30. A follower's profile was flat: reading the socket a third, the scheduler a sixth, and applying a twentieth.
Nearly all of it is paid for each entry, in wakings and two syncs, and there was one entry in each millisecond.

## Options

`regionlab herd gameday --scale 0.25`, with its peak from the first second, on six crowded cores. One run each, in turn.

| Pace | Three replicas' µs a save | Mean wait for company, ms, by arithmetic | p99, ms, with the driver's 30 to 70 |
|---|---|---|---|
| 0.7.0 | 395 | 0.5 | 72 |
| 1 ms, with streams | 383 | 0.5 | 72 |
| 2 ms | 272 | 1 | 73 |
| 3 ms | 212 | 1.5 | 74 |
| **4 ms** | 190 | 2 | 75 |

A fixed 4 ms would hold a caller that saves one at a time to 250 a second, for no gain. So an entry puts the next off by 1 ms for each save that it has, up to 4. Under 1,000 saves a second nothing changes.

At 75,000 a second the pace did almost nothing, because an entry was full at 64 KiB. An entry may now hold 4 ms of the recent load, up to 384 KiB. It stays small on a thin link, where a large one would cause an election.

| 75,000 a second, one run each | Five replicas' µs a save | The leader's |
|---|---|---|
| 1 ms | 53.0 | 16.9 |
| 4 ms | 51.7 | 16.6 |
| **4 ms, and larger entries** | 46.3 | 15.0 |

[An earlier trial](batching.md#a-longer-pace-at-the-peak) found that 4 ms saved nothing against 2, at 18,000 a second. Entries of 64 KiB may explain part of that. It was not repeated.

## Results

0.7.0 and 0ef45358 in turn on a quiet EPYC with 32 cores. Each played `gameday --scale 0.25 --seconds 23` with its own lab, so the second also has the coordinators' and clients' other changes.
Then the newer driver asked five replicas for 300,000 saves a second for 10 s, with their data in memory and no fault. The host took 2, 5 and 2% of 0.7.0's runs of the driver, and 8, 0 and 0% of the others.

| | 0.7.0 | 0ef45358 |
|---|---|---|
| `gameday`: replicas' µs a check at the peak | 369, 524, 532 | 347, 329, 326 |
| Their cores, and the leader's | 1.66, 2.36, 2.40; 1.33, 1.19, 1.18 | 1.56, 1.48, 1.47; 1.22, 1.11, 1.11 |
| Submitting, and the whole wait, p50 ms | 102, 10.1, 10.1; 223, 33.7, 33.5 | 14.1, 12.9, 12.8; 37.1, 34.9, 34.9 |
| The limit: saved a second | 166,533; 164,683; 167,121 | 247,365; 289,828; 282,915 |
| Five replicas' µs a save | 68, 68, 66 | 51, 43, 41 |
| Longest wait, ms | 282, 297, 262 | 345, 521, 1,279 |

0.7.0's first `gameday` was overloaded, which made its batches larger. By the medians the replicas take **0.63** times the CPU, so the mark of 0.6 is missed. The followers' share fell to a third, and the leader's hardly moved.
It uses 1.1 cores there and 0.4 under the driver, so most of its work in `gameday` is something that the driver does not play. That was not profiled, and is the next step.

The limit is above the mark of 200,000. Applying is the longest serial stage, at about 2 µs a save, which would allow 450,000 or more. The leader used 4 cores at 290,000, and what held it there was not found.

## Again, with shorter entries

0.7.0 and b1cf4504 played the same `gameday` in turn on a 32-core EPYC. The replicas took 548, 380 and 500 µs a check, and 339, 342 and 296. The host took 1, 22 and 28% of the first three runs, and 0, 0 and 43% of the others.
Those with over 1% were overloaded, which makes batches larger. So the ratio is 0.68 by the medians and 0.62 between the quiet runs, and **the mark of 0.6 is still missed.**

The leader's "1.1 cores" above is the lab's figure for its busiest *second*. One profile of fecaedec at the peak on that machine has it at 0.63 cores of the replicas' 1.56, and flat:
system calls 37%, the scheduler 17%, allocating 8%, filling the next segment with zeros 8%, applying 7% and encoding appends 5%. My guess of a loop that runs as fast as it can was wrong.
Nearly all of it is paid for each entry or each waking. The zeros are the largest part that could go, and are 17% of a follower at 18,000 a second.
