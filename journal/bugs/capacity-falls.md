# A fall in the ledger's capacity ends in a collapse

**Since 0.8.0** admission [counts the queue and rehearses the capacity](../counted-queue.md), and the Go test named here is an ordinary one. `lab/known/capacity-falls.sh` held in its last run, but [some checks still wait over 2 s](../jitter.md#a-fall-to-a-third). [A queue also stays](#a-queue-that-stays-in-080). The rest of this page is about 0.7.0.

**Found by** an independent tester (a model) of overload. **[Fixed](#where-the-queue-stood) for a link that drops packets, and open for other falls.**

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

**What was left,** by reading and not traced. With almost every ask refused, the link still carried only about 100 verdicts a second.

- A request that is given up after 2 s opens the window while its entries still wait at the leader, and its saves are proposed again.
- Every caller that was told to come back needs a look-up, whose reply shares the full link, and which admission does not see.
- A link that slows is spread over eight connections, as if its route had grown.

**With [credits](../credits.md)** it is no better. A request that has been sent is now awaited for 10 s, and repeats cost less, but the lead still moves. That entry says what to try next.

[A longer lease](../longer-lease.md) ended the elections and not the waits, and was not kept.

## Where the queue stood

A developer (a model) read every socket's counters four times a second, while the links fell to 300 kB/s under 1,000 checks a second.
The leader's sockets held 130 to 270 kB for each follower, and the link queues 75 kB. A third or more of the bytes were being sent again, and a connection often delivered nothing for half a second.

| Cause | Fix | Test |
|---|---|---|
| Waits cannot tell a full link from a longer route for 2 s. The kernel's count of resent bytes can in about 0.5 s | A leader whose link overflows has the bank drain at once | `TestOnlyAQueueThatDropsMuchOverflows`, `TestAWaitIsLimitedAtOnceIfTheResourceOverflows` |
| The repair of one loss outlasts a lease | A replica behind a queue of over 50 ms may be silent for four times that more, up to 1 s | `TestALeaderOutlastsTheRepairOfALossOnAFullLink` |
| Heartbeats, which every look-up needs, waited behind all entries | They overtake entries, and a socket holds 16 KiB unsent where it held 64 | `TestAHeartbeatOvertakesABacklogOfEntries` |
| Every late check needs a look-up, and a coordinator made 64 at once | Those that finish a check have 1,024 turns of their own | `TestALateVerdictDoesNotWaitForOthersLookUps` |
| The full link was spread over eight connections | Not within 10 s of an overflow | Only the real cluster |
| The coordinators' windows followed the queue that they had made | From cluster version 3, a grant says that the link overflows, and the window starts small | `TestAWindowThatIsToldOfAnOverflowStartsSmall`. The flag itself only on the real cluster |

The first five were measured only together. The p99 fell from 16.0 s with 8 new leaders, and 11.7 s with 2, to 3.0 s with none.

**Wrong guess.** That the bank could foresee the wait, as its rise times arrivals over saves. Four of the simulation's tests then refused asks, since a window that is opening looks the same.

**Cost.** A leader that freezes behind a queue, or within 20 s after its route has grown, is replaced up to 1 s later. A leader in that state takes twice as long to step down. One whose connections close is replaced as fast as before.

**Open.** A fall that drops no packets, as behind a deep buffer or a proxy, or in a disk's speed, is still refused only after about 2 s. Only Linux counts resent bytes.
`TestKnownAFallThatLosesNoPacketsIsRefusedLate` is expected to fail. After a fall the budget also swings for about half a minute, with waits of up to 0.9 s, so `lab/known/capacity-falls.sh` stays. Of two runs of that load, one held, and one had a late election.

## In 0.8.0

**The mark is missed:** no admitted check should wait 2 s, and 95% of what fits should be served. One developer (a model) played three replicas and two coordinators as real processes, two clusters at once on three cores.
Under 2,000 checks a second the links fall from 1.11 to 0.37 MB/s, which carries about 830. The host stole 0.2% during the last set. No challenge expired and the lead never moved.

| Longest wait, and the share of 830 served in 10 to 14 s. Every run | The link drops packets | It has a deep buffer |
|---|---|---|
| Before the collapse's cures | 2.74 s, 77% | 2.84 s, 61% |
| That, and no link is spread | 2.10 s, 78% | 2.78 s, 81% |
| That, but the followers' routes are frozen | 2.02 s, 94% | 1.40 s, 90% |
| Both | 2.70 s, 83% | 2.06 s, 99% |
| Refusals from a queue of 450 ms, for 900 | 2.78 s, 73% | 2.26 s, 65% |
| With those cures, aiming at 60 ms | 2.18 s, 62%; 2.17 s, 59% | 2.01 s, 58%; 2.08 s, 73% |
| With those cures, aiming at 180 ms | 2.16 s, 72%; 2.08 s, 79% | 2.32 s, 79%; 2.12 s, 81% |
| **37d455ed** | **1.96 s, 79%; 2.04 s, 78%; 2.36 s, 83%** | **2.56 s, 75%; 2.25 s, 80%; 2.02 s, 84%** |

0.7.0 took turns with the last row, but has no chain, and refused asks before the fall in all six runs. At half of the load it did so again in one run of two. In the other, behind the deep buffer, checks waited 5.7 s and 272 a second were served.
At 1,100 a second this design waited 2.9 and 3.1 s, and 1.1 to 1.7 s in four runs on the fuller cores, two of them with no spreading.

**The cause is not that refusals begin late:** beginning at half of the queue gained little. They begin with 1.2 to 1.4 s of work open, and the service then drops below what the link carries.
The leader cannot tell its own full link from a slow follower. It tries a second follower and swaps the two, and each change sends the queue again. Freezing the routes is no cure, since a slow follower would then hold saves up for good.
The next step is a better sign that the queue is on the leader's own link, in `consensus/mend.go`. `TestKnownAFallToAThirdQueuesTooLong` is expected to fail.

## A queue that stays, in 0.8.0

**Open.** A tester (a model) ran the first tester's script again: the links fall to 1 MB/s under 3,000 checks a second, and now carry about 1,700. From 10 s after the fall, at most 5 of 50 seconds may have a p90 over 750 ms.

| Build | Slow seconds, in each run | The p90 at the end |
|---|---|---|
| 0.7.0 | 2, and an election | About 100 ms |
| 70d00142 | 5 or fewer | About 100 ms |
| 2fd0fb76 | 10, 8 and 21 | 300 to 1,100 ms |
| 2c9bdd06 | 17 | |
| dd277e6d, on a busy machine | 11 | |
| That with `hopefulAim` at 100 ms | 11, all at the end | |
| That with no ceiling on the window | 23 | |

No challenge expired in the tester's runs, and after 0.7.0 none had an election. The last three rows are a developer's (a model). The cause lies between 70d00142 and 2fd0fb76, and was not traced.
The tester's guess was the longer queue that admission now aims at, which the row with `hopefulAim` does not bear out.
