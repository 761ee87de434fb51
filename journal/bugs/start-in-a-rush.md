# A coordinator that starts in a rush can admit too much

**Found by** a developer (a model), when the drill `rush` failed in CI. **Fixed** by [credits from the leader](../credits.md): see the end. 0.5.1 has it.

**How it shows.** On links that carry about 600 saves a second, verdicts fall to a fraction of that, or to none, for up to seven seconds. The other tenant loses its share, and once the lead moved.
No verdict was wrong or lost. Go by the drill, which fails now and then:

    go run ./lab/promises local --dir /tmp/run --scenario rush

| The drill alone on four cores | Runs that fail |
|---|---|
| 0.5.1 | 2 of 5 |
| 0.6.0, in development | 1 of 9 |
| The same, waiting at most 250 ms before it limits a rush | 1 of 9 |

| On three or four cores, with other tests on the rest | Runs that fail | Admitted in its first 3 s |
|---|---|---|
| 0.6.0, in development | 1 of 9 | 1,192 to 2,096 |
| A slow start | 1 of 12 | 1,192 to 1,682 |
| A slow start that holds only after 400 ms | 1 of 3 | Not counted |

**Cause.** The drill restarts a coordinator as the replicas wake. That one has no budget, and admits all it is asked, about 2,000 checks a second, until it has seen the ledger's wait rise.
In the runs that failed it had admitted over 1,800 checks in its first three seconds, and in the others at most about 1,700. Their saves outlast their 5 s and are sent again, which takes the link from new ones.

- If its first answers come through the stall's queue, after 170 to 410 ms, it takes that for the round trip, and waits for three of them.
- In one run it limited after 200 ms, but its budget then rose again for a second.

**Tried.** The cap in the table addresses the first. Admission's tests pass with it, but the drill failed as often, so it was not kept.

The slow start bounded a new coordinator's open saves, for its first 4 s, by 400 or by one second of what it had seen served. It did cut the worst intake, but the drill still failed, once with only 1,211 admitted.
So the guess that the count alone decides was wrong. In that run the new coordinator returned about 10 verdicts in each half second while its peers returned 90: its connection seems to have lost the narrow link to theirs.
Asks also become saves only after a lag, so 1,000 were admitted before the window bound. The first form refused 0.4% of a load that fits in the simulation of a long route, which the second cured. Commit fd6dba47 has the second.

[Credits from the leader](../credits.md), who alone sees all coordinators' queues, were built and taken out again. They failed on thin links before they reached this drill.

## Did the changes after 7bf409d5 make it worse?

Not that these runs show: b1a95883 failed 3 of 7, and 7bf409d5 failed 3 of 6. So few runs would miss a moderate change. Nothing was fixed or reverted.
The two took turns under b1a95883's drill, on four cores each and up to three at once. The host's load average was 43 to 309.
All but the first run of b1a95883 had one line added, which logged each change of relay. The first row is the whole check's run, which raised the question.

| Began | Build | Result | Verdicts in the worst second | The other tenant's asks refused, if too many | Admitted in its first 3 s |
|---|---|---|---|---|---|
| 18:19 | ac9fee57 | **Failed** | 49 | 31% | 2,378 |
| 18:22 | b1a95883 | Passed | 509 | | 1,537 |
| 18:24 | b1a95883 | Passed | 374 | | 1,001 |
| 18:26 | 7bf409d5 | Passed | 286 | | 1,319 |
| 18:27 | b1a95883 | Passed | 455 | | 1,042 |
| 18:28 | 7bf409d5 | Passed | 426 | | 1,815 |
| 18:29 | 7bf409d5 | **Failed** | 205 | | 2,094 |
| 18:29 | b1a95883 | **Failed** | 84 | 26% | 2,593 |
| 18:29 | b1a95883 | Passed | 450 | | 985 |
| 18:30 | 7bf409d5 | **Failed** | 41 | 21% | 2,058 |
| 18:30 | b1a95883 | **Failed** | 140 | | 1,975 |
| 18:31 | 7bf409d5 | **Failed** | 193 | | 1,382 |
| 18:31 | b1a95883 | **Failed** | 91 | 17% | Not counted |
| 18:32 | 7bf409d5 | Passed | 515 | | Not counted |

| Suspect | Finding |
|---|---|
| A hindered coordinator's refusal lacks `everywhere` | The drill's clients never read that field |
| Relaying when the leader's link is stalled | It began none of 60 relays. The older rules began all: 44 for a leader that was silent for 200 ms, and 16 with no leader known |
| The barrier, and the outbox's turns and meter | Not tried singly. 7bf409d5 has neither, and fails in the same way |

**A lead, not tried.** On the full link the leader does fall silent for 200 ms. In the run with a worst second of 84, coordinators took a relay and left it 11 times in three seconds.
By reading, each change abandons the requests that are out and sends them again, while their replies still take the link. A run that passed had 13 such relays too, but later and over 17 s.
Try letting those requests finish when the leader is the same.

## The cause, and the fix

Another developer (a model) logged each coordinator's state four times a second.

1. The new coordinator admitted about 1,700 checks a second for over a second. Their submissions went to all three.
2. Once saves waited 1.5 s, callers submitted again at the other coordinators. For four seconds the three had 600 saves a second answered, while the ledger gained about 200. Each repeat's reply, and each look-up, carried a whole record over the leader's link.
3. The other two coordinators saw many saves for each of their own asks, and cut their budgets to 12 to 20 a second, where 230 fitted. That refused the other tenant.

The relay was a consequence. It did flap in one failed run, once replies had filled the link, but another failed with no relay in the two logs that were read. It was not changed.

Now the leader's grant limits a coordinator from its first ask, a modest tenant is spared the cut, and repeats cost less.

| Build | Runs | Verdicts in the worst second |
|---|---|---|
| As first landed | 3 of 3 passed | 265 to 518 |
| The same, while the whole repository was compiled on its four cores, and asks took 3 s at p99 | 1 failed | 31 |
| After the last change to the bank, on any free cores | 6 of 6 passed, in a row | 457 to 544 |

**Tests.** `TestACoordinatorThatStartsInARushHasABudgetBeforeAnyLoad`, `TestTheEndOfAStallLetsNoRushIn` and the drill, which is unchanged.
