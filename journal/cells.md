# Cells that share verifiers

Written by the engineer for cells, a model.

## The problem

A tenant's verdicts could not be kept in its own country, and one cluster's fault was everybody's. Separate clusters solve both, but a fleet of verifiers for each costs too
much. So clusters must share verifiers without trusting each other. Provers of 0.5.1 must keep working, so no packet can change.

## One process, or one for each cell

| Option | For | Against |
|---|---|---|
| A process and a port for each cell | No new code | The kernel divides the cores, and a wait of 50 ms for one voids a neighbour's exchanges. Browsers want port 443. Not built. |
| A cell's number in the pass | One MAC for each hello | Provers check a pass's length, and cells would have to agree on numbers. Not built. |
| **One engine, which tries each cell's pass key** | Nothing changes on the wire, and a cell of 0.5.1 can share a new verifier | A MAC for each cell, and so at most 16 cells |

Exchanges are kept by cell. With one table, a stolen cell could issue itself a pass for another's challenge id, and spend it.

`go test ./internal/verifier -run - -bench 'Serve/cores=1$/rate=3000$' -benchtime 1x`, three runs in turn on a busy machine:

| | CPU for an exchange, µs | Refused a second |
|---|---|---|
| Before | 148, 141, 145 | 0, 0, 0 |
| One cell | 144, 147, 136 | 0, 0, 41 |
| The last of three cells | 140, 149, 141 | 0, 200, 0 |

The cost is within the noise. The two runs with refusals probably lost their core for a while, but that was not checked on a quiet machine.

## Sharing a full verifier

Beats tell each cell how full its own max-min part is. So the coordinators needed no change, and only those of the cell that floods refuse asks. They take about
200 ms to react, and all the difficulty was in that time. Two tests in fake time offer three times a verifier's capacity at once: one to the engine alone, and one to three whole clusters.
Each row adds to those above it, unless it says otherwise.

| Step | What the other cells lost |
|---|---|
| A ration for each cell, and none for a cell under its part | Engine: 40 hellos. Part of that was the test's fault, whose generator stood still during a long turn |
| Demand counted by arrival, and no grace of 100 ms for a cell at twice its ration | Engine: none. Clusters: 6 and 16 of 500 checks. The ration is reports over time worked, and fell from 250 to 33 a second as the flood began |
| Judging "under its part" by exchanges begun, over 2 s | 1 to 4 of 500. The queue reached 67 ms, and a prover leaves after 50 |
| A leaky bucket for each cell that is always on, in place of the shorter grace | Misses in 2 runs of 21, and queues of up to 160 ms. Exchanges begun overstate the capacity as a flood begins, since their cost comes later |
| Capacity from reports over 2 s, with a prior of 2,000 a second | Misses in 4 runs of 9 at a modelled capacity of 500 a second. None at 2,000, but queues of 48 to 63 ms |
| Refusing a cell that is over its part at a wait of 10 ms | Queues of 38 to 63 ms, and one miss in 9 runs |
| **Counting the current step's hellos as demand, and a bucket of 10 ms, not 20** | **Queues of 15 to 23 ms, and no miss in 30 runs** |

The last row's two changes were not measured apart. Before it, the flooder passed for the quietest cell during its first 10 ms.
A separate limit on priority passes was built, and removed: with the bucket, results are the same with and without priority.

The clusters' model of a verifier changed twice while this was worked out. It began at 500 checks a second, with a refusal costing a quarter of a check. It now has the
engine's older test's figures: 2,000 a second, and a fifteenth. The final code was not run against the first model.

The flooding cell still gets about 1,350 checks in its first second, where an equal part would be 667. Two cells that both want more get 794 and 783 a second.

**The price.** The estimate errs low while load rises. A shared verifier that goes from idle to 80% in one instant refuses 39 of the next 4,800 hellos at a round trip of 10 ms, and 143 at
40 ms. At 30% it refuses 0 and 3. A verifier of one cell has no bucket, and refuses none.

## What one cell may decide

A verifier takes its port from its description, which its cluster can edit. With several cells, a stolen one could so move it for all. A majority vote fails with two cells, and refusing to
start on a disagreement is the same harm. So the operator's flags state what is shared.

## Marks

A mark on the wire is already signed under its cell's authority. The files were not, and nodes of different cells can have the same names. A ledger's id in every mark would have changed
every frame. Instead, each file ends with the authorities that its writer trusts. A verifier drops another cell's file, since it is one witness of many. A coordinator refuses to
start, since its own marks are a proof that the ledger relies on.

## Commands

Cells cannot commit together. So each command is safe to repeat, and runs in all cells at once: one that is cut off must not delay a revocation elsewhere. A revocation first took "not found"
to mean that a cell does not use the verifier. A wrong URL gets that answer too, so it now also needs the cell's list of nodes.

## Countries

A filter in the picker would have been needed in asks, spares, last resorts, second looks, slots, follow-ups and preparations, and in any way added later. Instead a held tenant's plan is made
from a fleet that lacks the other verifiers. The operator states each country: a verifier's position is uncertain by kilometres, and the product has no map of countries.
