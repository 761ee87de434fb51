# When to begin refusing

## The problem

`zones` at the peak, on 28 machines with real delays, refused 13,242 asks as "the ledger is full" (775436e). A trace of every reading showed two causes.

- **10,198 in the second of the cut.** A coordinator that had carried nothing took over 9,000 asks a second during an election. Seen from there, that is a flood on a stalled ledger.
- **3,022 after the zone returned.** The ledger served less for 200 ms, on a coordinator whose starved host had let it carry less than its share. The budget then stood for 3 s.

By then five rules could begin refusing, each added for one case: growth under a heavy load, a load that had lately been too much, a swamping load, a backlog during a flood, and a wait that stands.

## The options

| | |
|---|---|
| A sixth rule for takeovers | Not built |
| Coordinators report what they are asked, and the leader announces the sum | Not built. The sum is stale during an election, which is just when it is needed |
| A proportional controller that holds a steady queue | Not built. It never measures its floor again, and a delay of one to two times its target ratchets the budget down |
| **Two rules, and a count of verdicts in each replica's announcement** | Built. A rush with a rise of the wait is limited within 100 ms. Any other wait must stand for 1.8 s |

From the count, even an idle coordinator knows the most that the ledger has lately saved, and what it saves now. The difference is spare capacity, and a load that fits in it is no rush.

## Each change

Real runs are one each, on 28 machines. The others are the simulation's.

| Change | Without it | With it |
|---|---|---|
| The two rules and spare capacity | `zones`: 13,242 refused for the ledger | None. 253 were refused for verifiers |
| Spare capacity alone | A simulated takeover serves 84% | 100% |
| A verifier's reading of over a second is ignored | Those 253, from a coordinator that had been cut off | None |
| A rise must last 100 ms, and a queue that goes within one feedback delay lifts the budget | A burst of 100 ms in a takeover held a coordinator's cores at 300 to 1,000 asks a second for 2 s. 89% of provable checks were confirmed meanwhile | 97% |
| What is served is averaged over the length of the queue too | After a stall, repeats doubled the capacity seen, and a rush had a p99 of 310 to 520 ms | 120 to 290 ms |
| The budget climbs quickly after a stall | The capped stampede's third second had 82% of the capacity | 97% |
| A rise of 20 ms on the cores, where it was 35 | A rush on one core had a p99 of 68 ms | 52 |
| A verifier is held at 93% busy, where it was 96 | The confirmed share fell 2.1 to 2.7 points in `overload` | [See the runs on one machine](one-machine-0.4.0.md) |
| The least budget is 75 asks a second, where it was 150, and a long queue cuts it further | Three coordinators' least budgets overfilled a link that saves 400 a second | [Full links](full-links.md) |

The capped stampede's p99 by second went from 200 to 650 ms to 140 to 240.

## What failed

- **Spare capacity in the test for lifting a budget.** A budget makes spare capacity itself, so it was lifted in a real rush, and waits reached 2 s.
- **Counting only the readings in which the backlog did not shrink.** Answers come in clumps, so a queue that stood was missed.
- **A quick climb after any flood's first queue.** It overshot when checks were slow.
- **A ledger's rise of 50 ms in place of 60.** Cold starts on a long route were refused.
- The lift after a burst first applied to every drain, and so lifted budgets in the middle of a rush.

## What is left

- **It is no smaller.** The rules went from five to two, but `admit`, `meter` and `window` have about 880 lines and 62 numbers other than 0 and 1. 0.3.0 had 869 and 51.
- The tests pass with the seed that they use. With `-seed 1` or `2`, one or two of them miss by a little, most often by refusing 0.3 to 6% after a pause on cold connections.
- A hiccup just before a flood leaves spare capacity for about a second, and the flood is seen that much later.
- The second after a stall of 4 s has about 60% of the capacity, since the budget starts from what was carried.
