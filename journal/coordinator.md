# A coordinator that is short of CPU

## The problem

[Finding D](promises.md) was that a full one-core coordinator was slow to say `overloaded`. A scenario could not show it on
eight cores: at 6,000 checks a second the link was full and the coordinator was at 81%. So `lab/floodbench` offers a real
coordinator checks whose reports it signs itself.

    go run ./lab/floodbench --rates 2000:1,30000:10,2000:1 [--unbatched] [--clients 8] [--abandon] [--hiccup 100ms]

All figures are single runs on eight cores of a shared 32-core EPYC, where the CPU for a check varied by 10% from run to run.
One core finishes about 10,000 checks a second batched, and 9,000 unbatched. A second tenant adds 100 a second.

There were three faults, not one:

1. **The queue can be in the caller.** An unbatched client has 256 connections. With seconds of calls waiting for them, the
   coordinator saw a queue of 10 ms, read 0.1 and refused nothing. Submissions waited in that queue too, and timed out.
2. **A queue is a poor thing to steer by.** It reads nothing up to capacity, and then late. The rate swung about every two
   seconds, and each swing queued for 200 ms.
3. **Refusals waited behind judging**, in the scheduler's queue.

## Readings

Commit 367361d has them all. Each steered the same valve, through a step to a flood of 7 s.

| Reading, and what counts as full | Batched 30,000: done a second, refusal p99 ms | Unbatched 18,000: done, lost, refusal p99 | Refused a second, of 7,600 with a 100 ms freeze in each |
|---|---|---|---|
| Scheduling latency, as before | 5,615, 425 | 4,806, 13,243, none refused | 0 |
| Share of the cores in use | 10,580, 339 | 5,952, 0, 1,170 | 91 |
| Runnable goroutines, 20 | 7,051, 319 | 3,014, 0, 232 | 0 |
| Lateness of a timer, 5 ms | 10,154, 345 | 4,840, 13,306, none refused | 1,559 |
| Lateness of a byte through a pipe, 10 ms | 7,330, 222 | 5,805, 0, 1,178 | 2,414 |
| Share, plus the time for a yield over 100 ms | 9,094, 154 | 4,086, 0, 674 | 161 |

The share held the best rate, but it stops at 1, so it cut slowly, and it took a catch-up for overload. Runnable goroutines
did best unbatched, but one may be 30 µs of work or 5 ms, and it lost 30% of the batched rate. A timer's goroutine jumps
the queue: it was often under 1 ms late beside a queue of 200 ms. No reading alone brought refusals under 100 ms.

## What was built

- **Judging takes turns**, one for each core. The backlog waits there, and its age is known exactly.
- **The reading** is the share in use, plus that age or the time for which the cores have been saturated. It stays under the
  valve's target until the backlog is 60 ms old, saturation has lasted 500 ms, or the valve is refusing already. After a
  100 ms freeze at 75% those were 31 ms and 200 ms. Scheduling latency stays beside it, for when other programs take the cores.
- **An unbatched client** has separate connections for submissions.

| 10 s of flood | Before: done a second, refusal p99 ms, submission p50/p99 ms | After |
|---|---|---|
| Batched 20,000 | 8,764, 208, 110/439 | 10,031, 17, 9/490 |
| Batched 30,000 | 9,409, 319, 116/546 | 9,154, 22, 9/495; again 9,060, 43, 10/713 |
| Batched 45,000 on two cores | 19,871, 200, 117/439 | 19,421, 23, 12/532 |
| Unbatched 18,000 | 4,567 and 13,571 lost, 3,083, 2,595/8,182 | 4,086, 682, 10/812 |
| The same from 8 clients | 4,287 and 9,129 lost, 552, 2,527/8,330 | 1,868, 691, 8/763 |
| 90,000 asks that are never submitted | 20,656, 595, 24/760 | 31,498, 197, 6/354 |

"Lost" is no answer in time. Before, "done" includes checks that finished up to 10 s after the flood. Afterwards none was
lost, memory stayed under 410 MiB, and the second after the flood had normal waits and at most 4% refused. The small tenant
got all its verdicts but in one run. With a 100 ms freeze every second, 7,600 and 8,600 batched and 4,600 unbatched were refused
nothing. At 8,900, 13% were refused.

## What is still missed

- **The start of a sudden flood.** The valve needs two readings and then cuts 30% a step, so it admits too much for half a
  second, and then cuts too far. Every p99 over 100 ms above comes from the first seconds. From the fourth second on, refusals
  took about 10 ms at p99 with one client, and up to 110 ms with eight.
- **Unbatched refusals are not cheap.** One costs about 25 µs, mostly in the kernel and `net/http`, against 3 in a batch. At
  18,000 a second they leave room for about 4,700 checks, and at 27,000 for about 2,400.
- **Many cold clients.** Eight unbatched ones may open 4,096 connections, and the handshakes come before any reading. In that
  first second the small tenant lost 19% (1.9% over the flood), probably as its asks came in clumps larger than the valve's burst.

A brake in the gate was tried and not committed: while the valve is closed and reads over 1.2, admit only modest tenants and
cut the budget 7% a step. At 30,000 batched it gave 9,103, 34, 10/498, and at 18,000 unbatched 4,452, 422, 10/625. Acting on one
reading, with the valve still open, gave 9,430, 15, 9/170 and 4,585, 283, 9/282, but refused 1.5% in the simulated hiccups.

## When another program has part of the core

[Finding E](promises.md) was a coordinator whose machine's network took a third of its one core. Its own share never reached 97%, so it
never counted as saturated. Since b937939, sixteen runnable goroutines for each core count as a full share. With a busy loop on the core:

| Flood | Before | After |
|---|---|---|
| Unbatched 14,000 | About 2,000 done and 10,700 lost a second; refusal p99 2.9 s | 1,300 to 1,700 done, none lost; 0.8 to 1.0 s |
| 25,000 asks that are never submitted | 7,000 to 9,000 lost a second | None lost |
| Batched 20,000 | 5,966 done; 55 ms | 5,331 done; 93 ms |
| 3,000, which fits | 0.3% refused | 2.6% refused |

It costs rate on a shared core, and was kept because an answer of retry-later is better than none.

## Wrong guesses

- A semaphore alone would make a queue. On one core each holder finished before anybody else ran, and the backlog read 0.
  The holder has to yield.
- Yielding at every turn gave judging one batch for each round of the scheduler, and submissions waited 1.2 s behind a flood of
  asks. Keeping as much time as it gave put refusals back at 184 ms. It keeps a quarter: 33 to 104 ms, over floods of 6 s.

## CPU for a check

Nothing here was worth keeping. `regionlab run hot-five --scale 0.15 --seconds 20` gave 261 µs at the peak before, and 266
after. Over half of that is the cost of small batches and of waking: a full core spends about 90 µs, half of it on the curve.

| Suspect | Share of a profile at 8,000 a second | Tried (77cf383) |
|---|---|---|
| Marshalling JSON | 6.9% | 5.8% into a pooled buffer |
| A token's MAC | 1.8% | 1.0% with a pool |
| Reading bodies | 0.8% | 0.3% with the stated length, which lets a caller reserve memory that it never sends |
| The API key's timeout | 0.2%, and 0.9% unbatched | 0.1% and 0.7% |
| Collecting garbage | 1.1% | `GOGC=1600` made no difference that showed |
| Parsing each report twice | 0.4% for both | |

Together they saved about 3%. In three alternating runs a check cost 98 to 105 µs without them and 101 to 110 with.

`go test ./internal/sig -run - -bench Batch` gives µs a signature. Splitting a batch, to stay off the library's Pippenger path
and to shorten the halving, made the usual case slower.

| Signatures, keys, bad ones | Whole | In parts of 96 | In parts of 160 |
|---|---|---|---|
| 320, 5, 0 | 5.6 | 6.7 | 6.7 |
| 384, 100, 0 | 6.2 | 10.5 | 10.2 |
| 320, 5, 1 | 9.7 | 7.9 | 9.0 |
| 320, 5, 4 | 15.1 | 12.5 | 14.1 |
| 320, 5, 320 | 44.6 | 46.9 | 44.8 |
