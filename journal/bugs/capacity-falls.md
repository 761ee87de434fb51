# A fall in the ledger's capacity ends in a collapse

**Found by** an independent tester (a model) of overload. **Open.**

**How it shows.** Under 3,000 checks a second, the replicas' links fall to what carries 600. For 50 s or more there are waits of up to 41 s, elections and expired challenges.

**Causes that are fixed.** They were not enough. In three runs on the way, waits still reached 25 to 41 s and the lead still moved, though no challenge expired.

| Cause | Fix | Test |
|---|---|---|
| A save is given up after 5 s, so a long queue's wait did not fall, and was taken for a delay | Saves that wait to be sent are a queue for certain. After 1.5 s they begin refusals at once | `TestABacklogIsLimitedAtOnceAndNeverTakenForDelay` |
| The window followed the round trip that it had made itself, without end | It halves once the round trip has grown by 400 ms in two rounds or more | `TestABacklogDoesNotMoveIntoAFullLink` |
| The window grew in leaps, which reached the link as bursts | It grows by twice what is answered | `TestTheWindowDoesNotLeap` |
| Each turn at the look-ups went to the caller that was about to give up | A caller waits for a third of its time | `TestNoLookUpBeginsForACallerThatIsAboutToGiveUp` |
| The trough between two waves of a backlog was taken for the floor | A wait that rises again by 400 ms starts its drain over | `TestTheTroughBetweenTwoWavesOfABacklogIsNoFloor` |

With all of these and [the window's fix](window-halved-again.md), one run had waits of up to 35 s, three elections and no expired challenge. It was well again 38 s after the fall.

Cutting the window to a quarter, or at 250 ms, starved TCP's ramp on a longer route, and the simulation refused asks.

| Tried on a real cluster, one run each | Slow seconds of 50, where 5 are allowed | Highest p90 | Elections |
|---|---|---|---|
| Nothing more | 27 | 35 s | 3 |
| A request is awaited for 15 s, and a link that slows is not spread | 12 | 21 s | 1 |
| That, and refusals begin once a save has waited 400 ms to be sent | 2 | 11 s | 0 |

Neither was kept. The last holds here, but refuses asks for a pause or a longer route, so four of the simulation's tests fail. Both give up the spreading that a longer route needs. The longer wait for a request was not tried alone.

**What is left,** by reading and not traced. With almost every ask refused, the link still carried only about 100 verdicts a second.

- A request that is given up after 2 s opens the window while its entries still wait at the leader, and its saves are proposed again.
- Every caller that was told to come back needs a look-up, whose reply shares the full link, and which admission does not see.
- A link that slows is spread over eight connections, as if its route had grown.

**With [credits](../credits.md)** it is no better. A request that has been sent is now awaited for 10 s, and repeats cost less, but the lead still moves. That entry says what to try next.

[A longer lease](../longer-lease.md) ended the elections and not the waits, and was not kept.

**Test.** `lab/known/capacity-falls.sh` is expected to fail.
