# Sharing requests and signature checks

## The problem

In the baseline a check was two HTTPS requests, and its six report signatures were checked as one small batch. At 9,000
checks a second a coordinator spent about 1,100 µs on each check, against a goal of 250, and the tenant's side about 750.
The work itself (pick, judge, sign) is under 100 µs, so the rest had to be requests, wake-ups and signatures.

`go test ./internal/record -run - -bench Decide` showed what company is worth to signatures, in µs a check: 141 alone,
87 with 4 checks together, 78 with 16, 63 with 64.

## Options

| Option | For | Against |
|---|---|---|
| One request each (commit 754d95a) | Simplest | The figures below |
| A limit on requests in flight, with a queue behind it | No timer | A frozen coordinator holds the slots. Asks are so quick that they would never queue. Not built |
| **At most one request in 2 ms, with whatever has gathered** (commit af26b58) | A lone call waits for nothing, and no batch waits for another | Up to 2 ms each way under load |
| A faster HTTP server | | Leaves the client's cost and the signatures. Not built |

One type, `gather.Gatherer`, does it in the client and again in the coordinator, for submissions that come alone.

## Result

`regionlab run kickoff --scale 0.5 --seconds 27` on a quiet 32-core EPYC, alternately. Both were saturated, by verifiers and
by the lab's link.

| Commit | Verdicts a second | Coordinator µs a check | Load generator µs a check | p99 ms |
|---|---|---|---|---|
| 754d95a | 2,701, 5,392, 5,228 | 1,880, 1,105, 1,137 | 1,693, 739, 783 | 18,522, 7,579, 7,615 |
| af26b58 | 6,288, 7,458, 7,808 | 539, 464, 443 | 415, 373, 340 | 5,083, 3,065, 2,257 |

The lab submits through the tenant's client by default. A prover that submits for itself cannot share a request, which
`--unbatched` models, though still over connections that stay open.

## Wrong guesses

- I expected coordinators to be the bottleneck of the kick-off. Verifiers cost four times as much.
- What is left is flat. At 54,000 checks a second a coordinator's profile had report signatures at 30%, the judge at 10%,
  JSON at 9%, picking at 8%, and signing the verdict at 6%. A MAC on reports would remove the first, but an auditor could
  then be shown a report that no verifier had signed.

## Batching once, and only under load

A submission came to pass four batchers, written three ways: the client's and the coordinator's (one batch in 2 ms), the ledger client's (wait for
the batch before, or 5 ms), and the leader's (one entry in flight, 3 ms apart). At 400 checks a second they saved almost nothing, yet asking took
2.3 ms at the median and submitting 5.9.

| Option | Why or why not |
|---|---|
| Turn each off below some load | Four thresholds, and a jump in the wait at each |
| Wait only while a batch is in flight | Its batches follow the round trip and not the load: between zones every save would wait for half a commit |
| **A token bucket of batches: one in 2 ms on average, eight at once** | Random clumps below 500 a second pass untouched, and above that it is the old pace |

Only the last was built, as `gather.Gatherer`. The ledger client's batcher went: the coordinator now gathers batch requests too, and sends what it has
judged together. The leader uses the same type before its loop, and keeps up to 256 entries in flight.

`daily.json --seconds 6` on a quiet 32-core EPYC family 25, alternating, with nothing else changed:

| | Asking, p50 ms | Submitting | The whole wait | A replica's µs a check |
|---|---|---|---|---|
| Before (57863e7) | 2.4, 2.1, 2.3 | 6.0, 5.5, 5.9 | 26.2, 25.2, 26.1 | 2,282, 1,982, 2,224 |
| After | 1.1, 1.0, 1.1 | 2.8, 2.6, 2.8 | 21.9, 21.3, 21.7 | 2,599, 2,457, 2,573 |

In the kick-off on that machine a coordinator's CPU a check was 434 to 583 µs before and 421 to 444 after, and a replica's 100 to 176 and 110 to 118.

A profile at a fifth of the peak was flat again: judging with signatures 16%, picking 12%, heartbeats 11%, signing verdicts 7%, JSON 9%, the scheduler 3%.
Fewer threads until busy was not built, since the scheduler's share bounds its gain under load.

## A longer pace at the peak

e38ca28 let the leader's pace grow to 4 ms at 18,000 checks a second, to save syncs. `planned --seconds 22` on 23 machines, one run each:

| Paces of the client, the coordinator and the leader | Submitting, p50 ms | p50, p99 ms | Coordinators', replicas' µs a check |
|---|---|---|---|
| 2, 2, up to 4 | 19.2 | 43, 95 | 480, 127 |
| **2, 2, 2** | 15.8 | 38, 81 | 469, 127 |
| 1, 1, 2 | 14.1 | 38, 86 | 569, 139 |

It saved no CPU, so it was removed. Shorter paces cost a fifth more CPU on coordinators, and the whole wait did not fall.
