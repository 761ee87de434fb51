# A load test and a prober

## The problem

The lab loads only clusters that it starts, and only coordinators counted checks. A reviewer (a model) had no way to size a real cluster, and saw an outage of all coordinators give no figure.

## Choices

| Choice | Why |
|---|---|
| One fixed tenant, which the client names in every request | The coordinator then refuses another tenant's key, so no mistake puts test verdicts in a customer's log |
| Checks start on time whether or not earlier ones have ended, and a wait counts from when it was due | Otherwise a slow service, or a slow generator, lowers the load and hides itself |
| It gives way in the client | It stops at the first `overloaded`, or once a step cannot hold. A lower class in admission would also cover the queue before the first refusal, and was not built |
| One rising ramp, with no search back and forth | Several machines then need only a common start, and the answer is the lowest of theirs |
| Too few verifiers is a miss | A blocked prover gets a prompt INCONCLUSIVE, which would count as a success |
| An ask is not repeated | A refusal is a miss, as in the lab |

## Against the lab

Each is one run of a lab cluster with Colorado's five verifiers, on three crowded cores. The host's stolen share was not recorded.

| Figure | The lab | The command | How |
|---|---|---|---|
| The highest rate with a p99 under 200 ms | 182 a second, and not 201 | 182, and not 201 | In turn, with the ledger's link at 5 Mbit/s, and steps of 15 s |
| Missed in a million | 437,091 | 445,250 | Side by side, with every coordinator dead for 30 s of 70. The dashboard's query gave 484,948, since Prometheus began a few seconds late, and both alerts fired |
| p99 | 121.5 ms | 148.4 ms | Side by side on that link, at 80 a second each |
| p99 | 47.9 ms | 60.2 ms | Side by side with no limit, at 50 a second each, before the change below |

**So the p99 missed the aim of a tenth, by erring high.** The command got its distance through `regionlab relay`, which adds a hop, and the lab's link runs at a higher priority on the same cores.
In both runs the command began its slowest checks 15 ms late, which is over half of the difference.

### The cause was the prover's spin

The command was as late on idle cores, so the guess that it lacked cores was wrong. The Go prover let one check at a time spin on its socket, to answer sooner. While it spins, Go seems to serve the program's other sockets and timers only every 10 ms or so.
These are side by side with the lab at 100 checks a second for 9 s, on four cores of a busy machine. The first two rows' runs alternate, as do the last's with one more of the first.

| The prover | Late start at p99, ms | Confirmed of 900 | p99, ms | The lab's p99 |
|---|---|---|---|---|
| One check at a time spins | 14.7, 14.9, 14.7 | 645, 806, 808 | 123, 85, 77 | 91, 55, 53 |
| An option never to spin. Not committed | 1.3, 1.2 | 900, 900 | 56, 64 | 50, 50 |
| **None spins while checks overlap, or for a second after. Taken** | 1.3, 1.2, 1.3 | 899, 900, 899 | 55, 48, 56 | 51, 50, 51 |

So it cost confirmations too, in any Go program that makes many checks at once, and an option would have left those as they were. A lone check spins as before.

Another engineer (a model) ran both side by side for 40 s, at 100 checks a second each, on a machine with 32 cores. Neither missed a check.

| | The host took, % | Late start at p99, ms | p99, ms | The lab's p99 |
|---|---|---|---|---|
| Before, with the machine idle | 0 | 14.6, 14.5, 14.8 | 70.8, 67.5, 69.5 | 49.3, 48.5, 46.8 |
| After, on 12 cores beside `failover` | 14.8, 9.6, 2.9 | 7.2, 4.5, 2.9 | 211, 134, 76.7 | 168, 117, 72.4 |

**A wrong guess.** The first load test put each check at a random moment of its own share of a second. Under the thin link that gave submissions a p99 of 70 ms at 165 a second, where the lab's Poisson arrivals had 101.
A step's checks now come independently. The prober keeps the even spread, so that an outage costs checks in proportion to its length.

The resource that was full is only known from a refusal. The guess from the phases was right for the thin link, and is tested on a model of one queue in each phase.

## A first use

A tester (a model) sized a cluster of five replicas, three coordinators and five verifiers from the manual alone. The nodes and the command shared four cores of a busy machine, whose stolen share was not recorded. So these figures say nothing of the product's speed.

| Run | Held | Confirmed in that step | It blamed |
|---|---|---|---|
| The defaults | 72 a second | 100% | "Probably the ledger". The next step's p99 leapt from 83 to 326 ms, and its p50 did not rise |
| `--rate 87` | 317 | 96% | "Probably this machine" |
| `--rate 200 --growth 50 --step 5s --p99 500ms` | 450 | **57%** | The same |
| `--rate 20000 --step 5s --p99 900ms` | Nothing | | "This coordinator is full", though the p99 of `start` was 2.7 s |
| `--rate 220`, with the zone `east` stopped | 381 | 97% | "Probably this machine" |
| 150 a second for 30 s, with that zone stopped | 150 | 99.9% | |

The rate was plain to read, and the cluster suits a peak of about 150. **The first answer was over four times too low,** and took a stall for a full ledger. Later tests blamed the cores that everything shared, and so could not say which role would fill first.
The page now shows the output, says how to tell a stall, and says what "this machine" leaves unknown. The page on sizing had no advice for a small cluster.

So a step that fails with no refusal is now repeated once, and a step fails if its confirmed share is ten points under the first's. A rate that held only at its second try is not reported, since a rate at the edge would then have two chances.
