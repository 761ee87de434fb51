# A slow replica costs no more than a dead one

## A leader's slow disk

With two slow disks of five, one of them the leader's, saves stopped for 510 ms in fake time, where a frozen leader costs at most 350. If followers have committed what the leader has not written, the others are plainly quicker.
So it now hands over after 175 ms, to a follower that has written all that is committed. The longest save took 167 to 192 ms in 40 runs.

To answer from the followers' disks alone would cost no pause. But recovery counts on a leader having written whatever anybody has applied.

## Every disk slow

With syncs of 300 ms at every replica, a tester's script (a model's) had 11% of the asks refused. The leader had measured 1.2 s against its followers' 0.3, and handed over, which stopped saves for 2.7 s. Then the next leader lost the lead too.
A write that begins a segment or changes the catalog takes up to five syncs, so whichever replica is making one looks slowest. A gain must now outlast such a write. The script then had no election and 1.3% refused, in one run.

## A starved leader

A leader whose host took 58% of its machine kept the lead while two thirds of the checks were missed. Placement ignores a leader's queue on purpose, since load would follow the lead.

| Sign of starvation | |
|---|---|
| Late ticks, or a standing queue | A leader that is merely full has both, and more load must cause no election |
| The kernel's stolen time and run queue | Misses quotas and slow memory, and needs Linux |
| Hand over and compare | An election for every overload |
| **The time to apply a verdict** | Every replica applies the same entries, so it compares work completed. Built |

A leader gives way if it is twice as slow as half of the replicas, and saves wait 30 ms. At 50,000 a second on one machine, one run each:

| The leader | Lead moved within | Missed | Longest wait, ms |
|---|---|---|---|
| Shares one core with six busy loops | 1 s | 0 | 951 |
| Is stopped for 34 ms in each 40 | 1.5 s | 3,851 checks | 1,270 |
| The first, with this rule and the chain taken out | Never | Over 80% from then on | 3,362 |

[On eight machines](ledger-on-machines.md) the lead went to a neighbour that was nearly as starved, and came back after 3 s, since the driver prefers the first replica and the others looked slower for a moment.
Now speed counts for more than distance in choosing that heir, and the old leader announces twice its time for a minute.

## A majority that is current outside each zone

With zones of two, two and one, that majority is every replica outside the leader's zone. To refuse work for its sake lets any one starved replica limit the ledger, which a dead one does not.
The refusals would be certain misses, to shorten a pause that needs a second fault, after which that replica is the limit anyway. So **no such brake was built** then, and the pause is a known issue. [One was built later, and removed](lagging-followers.md#the-brake).

What is done instead removes the causes that were the ledger's own. In [a chain](chain.md) no pair of followers loses a full link to the other pair. The window no longer holds a far follower back.
A follower that lags by 250 ms goes to the end of the chain, and one that is 1.5 times slower than its feeder feeds nobody while saves wait for it.
