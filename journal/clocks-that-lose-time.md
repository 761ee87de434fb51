# What to do about two clocks that lose time

**The problem.** The fault model allows one liar and any minority of wrong clocks. But a clock that loses time shortens a trip as a liar does, and a verdict survives only one such report. A tester confirmed an outsider with two of them in three ways.
[Spells](bugs/spells-are-never-found.md), [a far coordinator](bugs/far-coordinator-takes-a-seen-loss.md) and [a tie](bugs/tie-beside-a-dead-coordinator.md) threw away evidence that the service had, and are fixed. This entry is about losses that leave none.

## Why no clock can always be caught

Take a run in which all of a verifier's clocks, and its cycle counter, lose L in each of two probes, and make that up before the next packet from a coordinator. Take a second in which they are true,
the prover is L nearer, and it waits 2L longer before it submits. The verifier reads the same times in both, and every other node gets the same bytes at the same times. A rule that discards the first report discards the second.

Calling more often only shortens the time in which the loss must be made up. [A loss within the call's round trip](bugs/loss-within-a-round-trip.md) stays hidden even then. So does a steady loss beside a queue that changes at the same rate,
which `TestASlowClockWhoseCallsQueueLooksLikeAGoodOneWhoseBeatsDo` shows. 0.7.0 found that one sooner only because it also blamed the good clock.

That leaves two ways: another clock on the same machine, or a verdict that survives more wrong reports.

## The options

| Option | Result |
|---|---|
| Add what the processor's cycle counter saw | **Kept.** [It costs nothing that we could measure](bugs/clock-catches-up.md), and helps where that counter runs on |
| The verdict survives the loss of any one metro | Measured below. Not kept |
| It survives the loss of any two reports | Measured below. Not kept |
| The verifier calls a coordinator before it signs a report | Not built. It adds a round trip and two packets to every exchange, and misses a loss that is made up at once |
| Coordinators call every few ms while an exchange may be open | Not built. They hold nothing about a check, so that is every awake verifier, all the time. It misses the same loss |
| Take one late beat for a loss | Not built. Any queue would void honest reports |

## What a stricter verdict costs

A patched judge left out each metro, and each pair of reports, and asked whether the area was still inside. The picker was not changed.

| Workload | Still CONFIRMED without any one metro | Without any two reports |
|---|---|---|
| `hot-five`, at 3% of its rate with `--slow 3`: about 22,000 confirmed checks | 100% | **0%** |
| `kickoff`, at 0.5% of its rate with `--slow 10`: about 2,150 | **24%** | 49% |

A first run of `kickoff` at 3% on two cores collapsed, and is left out.

`regionlab picking` has no machine's noise. In `kickoff`'s 14 states, on the map `fibre` with 300 provers in each, it confirmed these shares of honest checks:

| Rule | With a hint | With none, and a second look |
|---|---|---|
| Today's | 41.4% | 41.5% |
| Any one metro | 8.8% | 20.9% |
| Any two reports | 15.5% | 30.3% |

The guess was that a rule for metros would be cheap, since two machines that stall together are likely to share one. It is free in `hot-five` only because each metro there has one verifier, so it adds nothing, and would not have stopped the tester's case.
Elsewhere the picker takes several verifiers of the prover's own metro, since those are what puts the area inside. A picker that knew the rule would win some back. But with the whole fleet's reports the share still fell from 41.6% to 34.4% under the rule for metros,
which is under the 95% of provable checks that must be confirmed. With five verifiers, no check survives the loss of two. And neither rule covers a minority of clocks, which can be all five of one check.

## The choice

The rule stays, and so does the bug. [The promises](../docs/promises.md#clocks-that-lose-time) list the losses that pass.

At first the fault model was changed, to count such a verifier as a liar. A second reader, a model, undid that. The argument above shows that no rule can find every such clock.
It does not show that two of them must confirm an outsider, or that no more losses can be found: the table has ways to do both, at a price.
