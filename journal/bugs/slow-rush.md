# A rush of slow provers expired challenges

**Since 0.8.0** admission [counts the queue and rehearses the capacity](../counted-queue.md), and the expected failures named here are ordinary tests. The rest of this page is about 0.7.0.

**Found by** an independent tester (a model) of overload.

**How it showed.** Replicas had links of 1 MB/s. A tenant asked for three times their capacity, and its provers took 5 to 15 s. Thousands of challenges that were submitted in time expired, and there were elections.

**Cause.** Nothing bounded the challenges that are out. Admission saw only the submissions' wait, which comes too late.

**Fix.** Each coordinator counts each tenant's live challenges that have not been submitted. Past 25,000, or five seconds of what the ledger has lately saved, the tenant gets a quarter more than that rate,
and almost nothing while saves queue. The 25,000 lets two coordinators that have just started issue the 50,000 challenges that a failover must handle.

| Tried, one run each | Challenges issued | Expired |
|---|---|---|
| No bound | Not counted | 2,564 and 6,308 |
| The bound, with the rate past it | 45,373 | 208 |
| The rate holds until half as many are out | About 38,700 | 126 |
| Almost nothing while saves queue (kept) | 32,819, and 37,411 in a second run | 0 and 0 |

**Cost.** A tenant whose provers are slow, or mostly leave, is refused if it jumps to thousands a second on a ledger that has not yet shown that rate.

**Tests.** `TestARushOfSlowProversIsHeldToWhatTheLedgerCanSave`, and the others in `outstanding_test.go`.

## The first 25,000

They still overfilled so thin a link. A developer (a model) found two more causes, beside [those of a full link](capacity-falls.md#where-the-queue-stood).

| Cause | Fix | Test |
|---|---|---|
| The bank takes asks that have brought no save yet for abandoned, so its budget was several times the capacity | While the ledger is limited, a tenant with over 15 s of its saves unsubmitted gets no more, until half are in | `TestSlowProversGetNoMoreOnceTheLedgerHasShownThatTheyFillIt` |
| Saves are given up after 5 s and come back, so a long backlog was saved in no order, and the oldest challenges expired | Within a tenant, those with under 15 s left go first, by their expiry | `TestAChallengeThatIsAboutToExpireOvertakesItsTenantsBacklog` |

| 2,500 asks a second for 20 s | Issued | With no verdict | A small tenant's p99 | New leaders |
|---|---|---|---|---|
| The first five fixes of a full link | 30,424 | 1,813 | 6.6 s | 0 |
| These two, with no wait for half | 25,961 | 77 | 4.4 s | 0 |
| That wait, and the smaller window. Two runs | 22,772 and 22,368 | 0 and 0 | 1.2 and 1.8 s | 0 |

**Cost.** On a full ledger, a tenant whose provers take over 15 s gets less than its share.

**What is left.** The rushing tenant's own checks wait for up to 20 s. Its challenges are issued before the first is submitted, so a faster rush or a thinner link can still let some expire. [A lower bound refuses loads that fit](unsubmitted-refusals.md).

`TestKnownALargeRushOfSlowProversOutlastsItsChallenges` is expected to fail.

## In 0.8.0

**No admitted check waits 2 s or expires, but only two thirds to three quarters of what fits is served,** where the mark is 95%. One developer (a model) played real processes on three cores, mostly two clusters at once.
Links of 1 MB/s, and for 20 s 2,500 asks a second whose provers take 5 to 15 s. The builds took turns, and the host stole 0.2%. With quick provers this release saves about 2,420 a second there (one run).

| Design. Every run | Longest wait | With no verdict | Served a second |
|---|---|---|---|
| A fixed bound on challenges (0.7.0, whose links carry about half as much) | 25.0, 20.0, 27.1 s | 7, 0, 5 | 1,220, 1,150, 1,300 |
| Rehearsals (37d455ed) | 0.47, 0.29, 0.66 s | 0 | 1,610, 1,540, 1,540 |
| The same, where the other tenant's records are as small as the rush's | 0.15, 0.41, 0.44 s | 0 | 1,720, 1,810, 1,540 |

**Rehearsals find too low a capacity.** In one trace, of an earlier run that served 1,580, three in a row found 1,390, 1,630 and 1,960. The guess was that dummies are as large as the other tenant's saves, but the last row shows that this explains little.
Dummies may add only about 40 ms, so they may never make saves late enough for the leader to turn to the chain. [Giving them the whole window caused elections](../counted-queue.md#what-failed).
The simulation has no chain and serves over 95%. Real replicas in fake time showed the miss while there was a chain. Without one the grant is mostly what fits: 313 granted and 326 saved a second. That is because less fits, and not because more is granted. But in 3 runs of 30 the grant was still under 80% of that, and once 56%. The cause is not known. So the bug stays open, and its test is deleted, since it would fail by chance whichever it expected.
On links of 1 MB/s, a first rehearsal grants about 320 a second, which is two copies of each, where real saves reach about 620. With one follower it grants what fits.

A starved coordinator still overrates its cores until asks alone make it queue. `TestKnownSlowProversQueueOnAStarvedCoordinator` is expected to fail, with a wait of 7.5 s. [Mixed provers](provers-overtake.md) have their own entry.
