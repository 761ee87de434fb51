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

A dead verifier can now vote, but a challenge whose verifiers have all restarted still waits for its expiry. In the outside check those that
had all died restarted within a second, so none was spared the wait.

The review found that a beat's clock was read before its round, so a stall between the two could pair an old clock with a new round, and
shorten the bound by up to 1.5 s. The round is now read first.

## What is left

After such an outage, a challenge is late if most of its verifiers that can tell lie about their clocks, or had clocks that stood still.
It is also late if the replicas and its coordinator are all suspended, with their clocks standing still, and it is judged in the 300 ms before
their first beats. Closing that would make every check wait for a beat. Its measurements were still made within its 30 s, since passes expire.
