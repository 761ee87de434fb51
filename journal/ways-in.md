# What a check costs, by each way in

The marks were 0.75 times the coordinators' CPU of 0.5.1 in `gameday --scale 0.3`, and 400 µs a check for coordinators and replicas in the herd. **The first is missed. The herd was not run, but a coordinator alone takes more than the second.**
One run on 32 cores gave 965 µs, where 0.5.1 had taken 1,016 on another day. Replicas took 376 µs, against 332. At 9,000 checks a second on a machine of its own, a coordinator takes about 450 µs.

## Method

The benchmark is [that of the loops](loops.md#how-it-was-measured), as commit 8db4ad67 has it. One real coordinator has two cores. The load, one replica and 400 verifiers share two more, so those verifiers were built to report no stalls.
It judges a sample of the answers again. The machine was busy, and totals moved by 5 to 10% between runs. So small gains are read from shares of `perf` profiles.

    coordbench run --program regioncheck --cpus 0-1/2-3/2-3 --rate 1500 --rounds 1 --seconds 6 --warm 40000 --clients 1

## The ways in

| µs a check, one run each | Coordinator | Caller, with its making of reports |
|---|---|---|
| The stream, from Go | 957 | 353 |
| An HTTP batch every millisecond | 993 | 372 |
| A request for each call | 1,133 | 477 |

The requests' extra cost is spread over `net/http` and the kernel. Browsers were not timed.

The worst gap was Node's, which has one thread. A third of its profile was making and aborting `AbortController`s, their event targets, and an `AbortError` for each timer that they ended.
The client now uses a class of its own, and makes a real signal only for a plain request. These are from `npm run load -- 1000 3000`, twice each in turn, with empty submissions:

| Checks a second | Node's µs a check, before | After |
|---|---|---|
| 1,000 | 598, 598 | 409, 389 |
| 3,000 | 247, 243 | 153, 166 |

## Each change by itself

| Change | Before | After |
|---|---|---|
| The picker remembers a set while those that it passed over are still down. One verifier in 20 is down. | Picking takes 106 µs | 55 |
| It remembers a suspect's stand-ins for 16 picks. One in 20 is a suspect. | 91 µs | 68 |
| With no faulty verifier, for comparison | 52 µs | 47 |
| The Go client keeps each coordinator's shortest trip, and reads the clock twice in a call. It has twelve coordinators and four cores. | 5.0 µs a call | 3.2 |
| A submission's verifiers are looked up twice, and not four times | 3% of the profile | Not timed apart |
| The file of promises is read back on a tick, and not before each mark | 0.4 to 1.3% | Not timed apart |
| The decoder that checks members is reused | Under 0.7% | Not timed apart |

## Where the rest goes

At 9,000 a second: reports' signatures 22%, picking and aiming 12%, the roll call 10%, the judge 8%, the JWT 8%, the calls' JSON 7%, and the scheduler 3%. A binary stream could save that 7% at most, so it was not built.

At 1,800 a second, much of the cost belongs to batches and not to checks. Over twelve turns on 14 verifiers, a check cost about 440 µs, and 175 µs more for each write that it caused: from 553 µs at 0.8 writes to 737 at 1.7.
But submitting took 33 ms in the first and 10 in the second. So this CPU can be bought with waiting.

**Paces of 2 ms**, for judging and for the leader's entries, were tried and not kept, for want of evidence. On four cores the starved load made larger batches than any pace. On 32, the host took half of the CPU in five runs of six.
Judging every 2 ms should be nearly free where verifiers are far, since the roll call is out meanwhile. Fewer entries would also win back the replicas' second sync.

## The herd's limits that were left alone

- **One goroutine applies every save.** `BenchmarkApply` takes 2.4 µs a verdict with 200 in an entry. With each of another tenant it takes 3.3 µs of the applier's CPU, and 5.6 with the index's flush.
  At 100,000 a second that is a quarter to a half of a core. A parallel applier would gain nothing yet.
- **Records of 700 bytes.** Each pick's name, listing and run, and the region's hash, take about 170 of them. A dictionary on the leader's links could save a fifth, but the ledger would have to parse records.
  [Shorter ids](compact-record.md#why-not-600) would stop a record from being read alone. Neither was built, so the leader still sends 1.1 Gbit/s in the herd.
