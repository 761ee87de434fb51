# Faults that last, beside a majority that works

A tester (a model that wrote none of it) read the streams, the chain and the rule for a [suspended leader](suspended-leader.md), and tried to break them.
It found two ways to stop the ledger, and no loss, second verdict, stale read or difference between logs.

The random simulations missed both, because they end every fault before they ask for service, and their entries have a few bytes.
So a throwaway one kept a minority's faults up for 600 ticks, under entries of 4 KB: hung and slow disks, freezes, and cuts of single links in either direction.
Half of the time another replica had just returned. It played four such spells on each of 60 or 70 seeds, with three replicas and with five, and reported the longest time with no commit.

## Catching up yielded to saves that waited for it

Catching up slows to 1 KB a tick while saves are late. But a replica whose disk hangs still answers and has all that is committed, so it keeps its place as the one that saves need.
A suspended leader's entry is late for as long as it leads. In both cases saves really wait for the replica that is yielding. This one was found by reading.

| With three replicas, and one 32 MB behind | Ticks to the next commit |
|---|---|
| The other follower dies | 2 |
| Its disk hangs | 30,388, or over 12 minutes |
| The leader's disk hangs | 29,935 |

It now yields only if something has committed in the last `lagTicks`. The allowance then grows as usual, which takes about 2 s to reach full pace.
Sending at once with the whole window would be quicker, but every stall of 250 ms would then fill a thin link. That was not measured.

## A leader that could not commit kept the lead

Raft's check for a majority counts heartbeats, which a replica with a hung disk answers. So a leader that was cut from some voters kept the rest loyal, and committed nothing
for as long as the faults lasted. With three replicas one bad machine is enough: the leader's own disk hangs, and one of its links fails. The commit before the streams does the same.

| Option | Result |
|---|---|
| Resign whenever nothing commits | Not built. When most disks are full, reads would stop too |
| Resign if a majority of the others work, by their own word or a peer's, and the leader reaches too few | Ends it with three replicas. With five, the same replica won every later pre-vote on the word of the hung one, and nobody was elected in 5 s |
| **That, and a pre-vote waits for a disk that has finished nothing for 2 s** | Saves resume within 5 s in all three scripts |

What is left is [a pause](bugs/one-way-cut-to-a-feeder.md), and a link that loses appends but carries heartbeats, which stops saves before and after these changes.
That fault was only simulated. A real connection that loses its large packets stops altogether.

## What held

| Check | Result |
|---|---|
| Every random simulation, 110 seeds from 70000, before the fixes | No violation |
| Most of them, 120 seeds from 80000, made harsher: feeding from a leader's first tick, a window of 6 appends, orders that last 15 s, old entries read very late, and packing in sieges and ambushes. Every append that anybody sent was compared with its leader's log | No violation. Two sieges needed more than their 200 steps, since logs were packed faster than snapshots arrived |
| `.ci/zone` with three replicas and five, `.ci/upgrade`, and `zone-returns` | Pass |
| `regionlab herd --scale 0.04 --window 1MiB`, on three overloaded cores | All 244,560 verdicts were read back. 4% were missed |
| Five real replicas for 200 s under power cuts, old and damaged disks and failing syncs | No contradiction in 3,677 verdicts. Five stops, each a [restart before an absent replica was suspended](../docs/ledger.md#suspended-replicas) |
| Five for 170 s, built to form a chain at any load, with lost disks and changes of members | No contradiction in 6,118 verdicts, and no stop |
| The scenario `upgrade` of `lab/promises` | No result. It was stopped after 327 s on three crowded cores |

The tester missed a loss that the streams' author then found with seed 116: after a force, a follower answered an empty probe with its own commit index (`consensus/repeated.go`).
That fix is in the follower. So a follower of 0.7.0 may still answer this release's leader in that way, if a force comes in the middle of an upgrade. Nothing has tested that.
