# Quicker provers overtake slow ones, and queue

**Found by** a tester (a model), in admission's simulation. **Partly fixed.** It has not been played on real processes.

The ledger carries 2,000 saves a second. The table has the longest wait of an admitted check, in seconds, in one play of 90 s each.

| Asks a second, and how long their provers take | Before | One excuse and 1.5 ceilings | One excuse and the stop (kept) |
|---|---|---|---|
| One tenant: 1,500 quick, and 2,500 of 10 to 15 s | 7.4, and 16.3 on later code | 1.5 | 0.9 |
| One tenant: 1,800 quick, and 8,000 of 15 to 22 s | 18.9 | | 0.8 |
| One tenant: 3,000 quick, and 3,000 of 10 to 15 s | 6.6 | | 1.5 |
| 5,000 of 10 to 15 s. Then another tenant's 6,000 of about 1 s | 4.8, and 6.5 on later code | 7.2 | **2.8** |
| The same, of about 2 s | 11.2 | | **4.8** |
| 5,000 of 15 to 22 s. Then 6,000 of about 5 s | 7.4 | | **12.0** |

**One tenant.** Each submitted challenge excused two unsubmitted ones as abandoned, so slow provers could bring twice what the ledger serves. It now excuses one.
The cost: in an overload, a tenant that abandons over half of its challenges gets less than fits, until they have lapsed. The first row is served 94% of the capacity, for 86% before.

**The stop.** Beside slow provers a queue was steered with their feedback delay of seconds. From a queue of 400 ms the budget now falls to nothing at 900.
Holding prompt tenants to 1.5 times the ceiling, in its place, made the fourth row worse.

**What is left.** The ledger is promised in full for as long as the slow provers take. A newcomer gets its fair share at once, and its work arrives before theirs has ebbed.
Nothing shows how long its provers take until they return, and by then half of that time is queued. Repeats do the rest: the last row is chaotic, and the stop made that play worse.
A cure must keep a newcomer waiting for as long as the slowest provers take, or book the ledger second by second.

**Test.** `TestKnownQuickerProversOvertakeSlowOnesAndQueue` is expected to fail. `admit/mixed_test.go` guards the two cures.
