# One loop for each core

## The problem

A submission met two timed batchers before it reached the ledger, and changed goroutine at every stage. In 0.3.0 a check cost a coordinator 321 µs when
saturated, and 590 to 660 µs at a game's peak. The aim was 0.7 times each. **It was not shown.** The floor is about 150 µs, of which two thirds are signatures.

## The design

`internal/coordinator/queue` holds asks, preparations, submissions to judge and verdicts to sign, in lines that take turns. Whoever has read some work does it at once,
up to about half a millisecond's worth. A backlog wakes loops, of which there is one for each core, and a loop's batch is what is waiting by then. A submission is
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

## A second design, tried on 23 machines

The aim was again 0.7 times the CPU of 0.3.0, and waits of 1.5 times those of `bare`. **No design met both.** The only large saving of CPU was to use fewer threads, and that lengthens the waits.

A throwaway build had each lever behind a switch, and every process changed its settings each second by the wall clock. So one run of `gameday`, at 18,000 checks a second, gave each setting
five or six turns on the same machines. These were slower than those above: `bare` asked in 2.4 ms and submitted in 7.6. The rows that change nothing in a coordinator
range from 524 to 553 µs, so its noise is about 3%. That of asking and submitting is about 0.3 and 0.4 ms.

| Setting, by the median of the seconds | Coordinator, µs | Asking, p50 | Submitting, p50 | Whole wait: p50, p99 | Kept |
|---|---|---|---|---|---|
| As before | 524 | 4.5 | 15.0 | 45, 98 | |
| **The base of the rows below:** the lab's generator on a kernel timer, raw writes, and stacks grown in one step | 552 | 4.3 | 14.5 | 44, 100 | Only the timer |
| The client's writer does not yield before it writes | 553 | 4.0 | 14.5 | 44, 98 | No: within the noise |
| 4 threads in place of 8 | 486 | 4.5 | 15.4 | 46, 105 | No |
| 4 threads, and no pace | 487 | 5.1 | 15.5 | 47, 104 | No |
| 3 threads | 433 | 6.6 | 21.9 | 55, 127 | No |
| No pace | 583 | 4.6 | 14.9 | 46, 103 | No |
| A pace of 2 ms | 542 | 4.4 | 16.7 | 46, 101 | No |
| A batch is split among cores only from four times the size | 530 | 4.4 | 15.4 | 45, 102 | No |
| Asks paced at 0.5 ms | 530 | 4.7 | 15.6 | 47, 104 | No |
| Asks paced at 1 ms | 524 | 5.3 | 15.0 | 46, 100 | No |
| Streams read every 0.5 ms | 542 | 4.6 | 15.2 | 46, 98 | No |
| Streams read every 1 ms | 532 | 4.6 | 15.3 | 45, 98 | No |
| The client sends once a millisecond | 523 | 4.7 | 15.1 | 46, 100 | No |
| No pace here or at the leader. Three replicas took 180 µs in place of 130 | 570 | 4.7 | 14.8 | 46, 101 | No |
| The leader's pace at 1 ms in place of 2. Three replicas took 129 µs | 532 | 4.4 | 13.4 | 43, 100 | Yes |
| The lab's visits to stations share packets | 535 | 3.8 | 14.1 | 43, 98 | Yes |

All but the first two rows also have the writer that does not yield.

**Most of the wait is the links.** An ask spent 3.7 ms between the client's write and its read, of which 0.4 were in the coordinator. The generator was 0.17 ms late, and the client's hand-offs took 0.1.
On these machines a tunnel in each guest carries the packets, on the same cores. So more packets lengthen every trip, which is the likely reason that removing the paces gained nothing.

**The CPU has no hot spot left but the signatures.** Of about 540 µs they take 122, the judge 44, JSON 41, picking and aiming 45, system calls 39, allocating 34, the scheduler 30 and the JWT's signature 23.
The tests and heartbeats of verifiers take 21. Signatures were already checked in batches.

An operator who wants the CPU back more than the wait can set `GOMAXPROCS`. A coordinator that set it by its load would save a tenth, and would meet each burst with too few threads. That was not built.

### The lab's gains

These shorten the lab's figures, and are no gain of the product. The lab of 0.3.0 has none of them.

| Change | Gain by itself |
|---|---|
| The generator sleeps on a kernel timer, and frees its thread (6ba01fd) | It asks 0.17 ms late at p50, in place of 0.39. The summary now shows that lateness. |
| Visits to a station that come within 1 ms share a packet (403af05) | 0.5 ms of asking, 0.4 of submitting and 1.6 of the whole wait. |
| A load host's heap grows to 3 times what is live, and not 7 (df26fbb). **Reverted** | The generator took 2.7 cores, where it takes up to 3.5 while it faults in fresh memory. But after faults, stalls of about 200 ms came every few seconds. The likely cause is that each collection scans the stacks of idle players, which never end. |

### Smaller levers in the coordinator

| Lever | Gain by itself | Kept |
|---|---|---|
| Loops that last, and so keep their stacks (4afa533) | Growing stacks had taken 12 µs on 23 machines. | Yes |
| A candidate's key beside it (55d3d0d) | At most 7 µs by the profile. The two together gave 0 to 10% in eight comparisons, each within its noise. | Yes |
| Growing a new goroutine's stack in one step | Little. The one step cost nearly as much as all had. | No |
| `goccy/go-json` for answers and claims | The same bytes in 2.1 µs in place of 10.7 with warm caches, so about 3% of a check. | No: it is a second JSON library, and writes signed claims through unsafe code |
| A profile-guided build | 2%, within the noise, and twice the allocations. | No |
| Batches of 64 submissions under a backlog | 1.5 µs a signature, or 3% when saturated. Each batch would hold a core for about 10 ms. | No |

### Against 0.3.0

The benchmark ran both releases on the same cores, in turns of a second. The load average from other work was 25 to 100, which favours the cheaper program, so these are the quietest runs.

| µs a check, by the median | 0.3.0 | Now | Ratio of the turns: median, and quartiles | Aim |
|---|---|---|---|---|
| Saturated, on 3 cores, 45 turns | 360 | 293 | 0.82, 0.75 to 0.90 | 0.7, missed |
| 5,000 a second, on 8 cores and 8 streams, 19 turns | 832 | 669 | 0.80, 0.74 to 0.87 | 0.7, missed |

Busier runs gave 0.59 to 0.75 when saturated, and 0.75 and 0.80 at 5,000 a second. Plain requests at 1,000 a second asked in 1.2 ms and submitted in 3.9, where they had taken 1.3 and 4.1 before these changes.
The saturated cost is twice the floor of 150 µs.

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
