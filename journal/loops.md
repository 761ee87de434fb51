# One loop for each core

## The problem

A submission met two timed batchers before it reached the ledger, and changed goroutine at every stage. In 0.3.0 a check cost a coordinator 321 µs when
saturated, and 590 to 660 µs at a game's peak. The aim was 0.7 times each. **It was not shown.** The floor is about 150 µs, of which two thirds are signatures.

## The design

`internal/coordinator/queue` holds asks, preparations, submissions to judge and verdicts to sign, in lines that take turns. Whoever has read some work does it at once,
up to about half a millisecond's worth. Only a backlog starts loops, at most one for each core, and a loop's batch is what is waiting by then. A submission is
decoded, opened, judged and handed to the ledger's client on one core. Nothing in a loop may block, so repeats, regions that must be fetched and intricate
regions get a goroutine of their own.

## How it was measured

The benchmark is commit ca47eb8, "Add a benchmark of one coordinator's CPU for a check", which the next commit removes. It drives one real coordinator
through the real client, with 400 verifiers that beat and are tested, and it judges a sample of the answers again. None of those was wrong.

    coordbench run --program regioncheck --clients 1 --in-flight 128 --rate 30000 --cpus 0-1/2-4/5-6    # saturated
    coordbench run --program regioncheck --clients 2 --rate 2700 --cpus 0-2/3-4/5-6                     # moderate

The machine was a 32-core EPYC guest with a load average of 20 to 110 from other work. One program's cost moved by a third from minute to minute, so only
variants that took turns each second, or ran at the same moment, can be compared closely. The waits that it measured mean little.

| µs a check, by the median | 0.3.0 | After | Ratio |
|---|---|---|---|
| Saturated, in turn, with batches of 16 | 416 | 376 | 0.90 |
| Saturated, both at once on the same cores, with batches of 16, and of 32 | 779 | 474, 437 | 0.61, 0.56 |
| 2,700 a second, in turn, before the pace and the MACs | 762 | 605 | 0.79 |
| 2,700 a second, in turn, with them, while the host's load was falling from 110 | 679 | 586 | 0.86 |
| Plain requests at 1,000 a second, two rounds | 1,601 | 1,234 | 0.77 |
| `gameday` on 23 machines, at 6,000 a second on 8 cores, before the pace and the MACs, once | 661 | 638 | 0.97 |
| The same with the pace, once, but on another set of machines | | 589 | 0.89 |

The second row flatters the change. Each coordinator had under one core, so the fixed cost of heartbeats and tests fell on fewer checks in the slower one.
Allocations, which the noise does not touch, fell from 264 to 130 at the moderate load.

## Each lever

| Lever | Gain by itself | Kept |
|---|---|---|
| [The stream](stream.md), the loops and the cheaper judge, with no timer (commit 40abd56 and 8363cc1) | A fifth here at the moderate load, and 3% on 23 machines, where submitting fell from 23.6 to 15.6 ms at p50 | Yes |
| The cheaper judge (commit 8363cc1) | 27% of the judge's time, on 300,000 random cases in ten states. Every result equalled 0.3.0's to the bit, under both rules | Yes |
| A pace that makes batches of 6 submissions, or of 12 (commit 898f5ab) | 610 to 556, or 541, taking turns each second. At 6,000 a second those are paces of 1 and 2 ms | 1 ms |
| Batches of 32 in place of 16 under a backlog | 474 to 437, in the second row above | Yes |
| MACs with no state (commit 6bde37e) | Not measured alone. They had cost 17 µs on 23 machines, and nine now take 3.4 µs with warm caches | Yes |
| Aiming a second look without the judge's figures | Not measured alone. It is at most 3 µs | Yes |
| Aiming only once | At most 8 µs. A first verdict promises a `retry_hint`, and the ask for the second look may go to another coordinator | Not built |
| Writing claims' JSON by hand | At most 10 µs, for a second copy of every claim | Not built |
| Two threads in place of three | 660 to 575, but the waits doubled. One thread took 380, and could not keep up | No |
| Huge pages for the heap | 610 to 588, which is within the noise | No |
| Vector code for checking signatures (commit 6de1b4e, removed by bbb2f06) | Saturated, 376 to 309. At 2,700 a second the noise hid it | No: a bug in it would let cheaters pass, and it needs an experimental compiler |

## Why there is a pace

The first version had no timer at all, and on separate machines it cost as much as 0.3.0. Its profile showed why. The scheduler took only about 35 µs of the 638.
But batches stayed small, so signatures cost 133 µs where a saturated core takes 74, and all other code ran about half as fast as it does in a batch, which suggests cold caches.
Each small batch was also a request to the leader. And each of four streams' readers was busy for half of the time, so asks waited behind other checks' judging.

So above 1,000 submissions a second, a coordinator begins at most 1,000 batches a second, unless a backlog has formed anyway. Below that rate nothing waits.

## Where the time goes

| µs a check | Saturated, in a quiet minute | On 23 machines, before the pace | Floor |
|---|---|---|---|
| Reports' signatures | 74 | 133 | 71 |
| The judge | 29 | 43 | 28 |
| Claims and the JWT | 22 | 51 | 20 |
| JSON of calls and answers | 22 | 46 | 1 |
| Picking and aiming | 19 | 65 | 5 |
| Passes, the token and the subject's key | 17 | 39 | 11 |
| Tests of verifiers, and heartbeats | About 12 | 25 | Fixed for each second |
| Sockets, the scheduler, admission, the ledger's client and the rest | 55 | 236 | 10 |
| **All** | **250** | **638** | **About 150** |

## Wrong guesses

- That waking other cores was most of the cost at a moderate load. It was a tenth here, and a twentieth on separate machines.
- That a pace gained nothing. The first interleaved comparison had not switched it on, and so showed that the noise of such a comparison is about 2%.

## One caller's flood

A second reader sent bad input on four streams to a coordinator with two cores, beside an honest backend that made 105 checks. The host was very busy, and each figure is one run.

| Each stream repeats | The backend's p50, before | After | What was wrong |
|---|---|---|---|
| Nothing | 12 ms | 11 ms | |
| A submission that is not JSON | 522 ms | 10 ms | A line was first come, first served, and a stream could put 16,000 calls in it. |
| A forged token | 359 ms, and 37 asks refused | 12 ms | Each refusal that was held back had a goroutine. The coordinator took 1,071 MB, and now takes 211 MB. |
| Another tenant's malformed ask | 783 ms | 27 ms | As for submissions. |
| Another tenant's ask for one subject | 1,748 ms, and 48 asks failed | 28 ms | The same. |

So callers now take turns within each line, and a stream's refusals that are held back share one timer. With 300 streams that sent unknown calls and read nothing, the coordinator
took 1.7 GB, since only open calls were charged. A message is now charged for its calls before they are read, which brought that to 0.5 GB.

The work of reading a stream is still charged to nobody. A caller that sends only pings can keep the cores busy, and the backend's p50 was then 27 to 32 ms.

A panic in one call used to end the coordinator, since a batch has no `net/http` around it. The caller would then have taken that call to the next coordinator. Each call is now
guarded by itself, and if the judge panics on a batch, its submissions are judged again one by one.

The cheaper judge was also compared again with that of 0.3.0, on 1,020,000 cases in 34 regions. They included discs that end within centimetres of the border, equal discs, a hole, the pole and the
antimeridian. Every result was the same to the bit, under both rules.
