# A challenge's age when the ledger's time has missed an outage

## The problem

The ledger's time misses an outage of all its replicas if their wall clocks are behind it. A challenge then outlives its 30 s by the
outage's length. The outside check found this three times, as [findings C, G and H](promises.md). Each of the first two fixes mended
the case at hand, and left the next.

| Version | A verifier's vote | What got through |
|---|---|---|
| After C | The clock in its last beat, if in the same run | Dead verifiers said "young", and restarted ones said nothing (G) |
| fabb623 | The same, if it is up; no votes is "old" | A beat that was 5 s on its way said "young" (H) |
| Now | The most that its clock can read; a tie is "old" | |

The mistake in both was the direction of the bound. A beat shows the least that a verifier's clock reads, and freshness needs the most.

## Options

| Option | Why or why not |
|---|---|
| Only verifiers whose reports could count may vote | It misses beats that fall behind smoothly. |
| A ledger that starts cold expires every open challenge | Every restart of all replicas would lose the checks in flight. The fence also needs a time later than any challenge's, and a ledger that was ahead while idle has not stored one. |
| Coordinators tell the ledger the time that they have counted | They share a site with the replicas, and lose power with them. |
| The least lag of a verifier's beats | A coordinator that starts while beats are late never sees a small one. |
| **Time the verifier's clock by a call and its answer** | The answer was sent after the call, so the clock then read no more than the answer says. That holds whatever the delays, and after the verifier dies. |

Only the last was built. Beats already repeated a roll call's number, so no format changed: each stream now gets a new number every 10 s
too. That is one more beat in 33 from an idle verifier.

It also gives back some of what fabb623 cost. A challenge whose verifiers are all dead gets its INCONCLUSIVE at once, and only one whose
verifiers have all restarted waits for its expiry.

## What is left

After such an outage, a challenge is late if most of its verifiers that can tell lie about their clocks, or had clocks that stood still.
