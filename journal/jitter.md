# Admission on hosts that stall

In use, in `internal/base/credit`. It amends [the counted queue](counted-queue.md). One developer (a model) built and measured it.

## The problem

In [the whole `herd`](where-the-time-goes.md) most refusals named the ledger, while its machines were half idle. That run was not traced, and a hop of the chain may really have been full.
So the simulation got what those machines had: a stalling host under every coordinator and replica, saves that slow down with the load, a zone's loss and return, and clients that try another coordinator.
It plays `herd` at a tenth, with capacity for 1.4 times the peak. It showed three faults.

| Fault | Cure |
|---|---|
| **A limit outlasts its cause.** The budget holds the wait at 60 ms over the least ever seen. If saves take that much longer under load with no queue, any budget holds still. The ledger stayed at half of its capacity for good | A **drain**: the budget is cut by 30% for 260 ms, which would empty such a queue. What is left of the wait is the floor. It replaces the floor's fading |
| **A leap that meets a pause passes for a rush.** It brings 15% more than has ever been served, and the wait rises | The leader limits a short queue only at 35% more |
| **A coordinator that returns says that the ledger is full,** going by its own backlog. Clients take that for final | Only the leader's word names the ledger |

## What each gains

Refused in a million, over six seeds. Each middle column has only that cure. A dash was lost from the output.

| Case | Hosts take | Before | The drain | 35% | The name | All |
|---|---|---|---|---|---|---|
| The leap, and a zone's loss and return | 25% | 692 | 692 | 0 | 692 | 0 |
| A new leader within the leap, 450 ms | 0 | 1,875 | 1,875 | 0 | 1,875 | 0 |
| The same | 25% | 814 | 814 | - | 697 | 0 |
| Half of the capacity for 1 s of the leap | 0 | - | 7,012 | 0 | - | 0 |
| The same | 25% | - | 778 | 141 | 761 | 125 |
| Commits stall for up to 540 ms, 30% of the time | 10% | 352 | 352 | 352 | 0 | 0 |
| Saves take 70 ms longer at the peak | 10% | 346 | 346 | 346 | 0 | 0 |

| After 4 s at 63% of the load, with saves 80 ms slower at the peak | Hosts take | Before | The drain | 35% | All |
|---|---|---|---|---|---|
| Admitted of the large tenant, from 3 s after the capacity is back | 0 | 56% | 98% | 56% | - |
| | 10% | 85% | 99% | 82% | 99% |
| Over 0.9 s from submission to verdict, in a million | 10% | 16,523 | 16,534 | 35,828 | 35,845 |

**The last row is the cost.** A real overload of under 35% is now limited only once its queue would take 0.9 s, so twice as many checks are late in it. Nothing tells it from a dip that will pass, except waiting.

**The mark of 100 in a million is met for refusals, and missed for lateness on starved hosts.** In the first case none is late with no stolen time. With 10% it is 441 in a million, and with 25% 1,407, as before the cures.

## What failed

| Guess | What happened |
|---|---|
| A fall should be judged by a longer mean of the service, or by its best rate | No count moved by more than noise |
| Limiting at 650 ms in place of 900 would make fewer late | It refused 1,568 asks in a dip that passed, and spared at most a tenth of the misses in a real overload |
| A step with no service should start the count of rises again | It gained nothing beside the 35% |
| 45% would be safer still, and for every bank | A rush's p99 passed 300 ms, and was 848 ms where each coordinator has its own bank |
| A drain can run during a rehearsal | Dummies filled the queue, and the floor rose from 4 to 61 ms |
