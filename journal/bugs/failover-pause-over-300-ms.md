# One failover in 25 paused verdicts for over 300 ms

**Found by** CI, in `TestLosingTheLeadersDataCentreMissesNoCheck`, whose seed does not fix the nodes' and the client's draws. No check was missed. **Fixed.**

The election begins 145 to 171 ms after the cut. Six round trips of 19 ms followed: the pre-vote, the vote, the recount, the leader's first entry, the first saves, and their note.

| In fake time, with round trips of 10 to 19 ms | Runs | Least, ms | Median | Most | Over 300 |
|---|---|---|---|---|---|
| 0.8.0 | 160 | 241 | 266 | 345 | 5 |
| With [attested commits](../attested-commits.md) | 320 | 266 | 278 | 378 | 12 |
| The same, with a trace | 75 | 267 | 278 | 365 | 6 |
| With 1 and 2 below, and [vouchers](../attested-commits.md#vouchers) | 75 | 223 | 268 | 308 | 2 |
| With 3 and 4 too | 75 | 223 | 241 | 288 | 0 |
| The restored test, with vouchers | 462 | 222 | 241 | 288 | 0 |
| Once [vouchers were deleted](vouchers-stop-reads.md) | 120 | 247 | 258 | 278 | 0 |

An earlier batch of the restored test passed 200 times. One more of its runs ended after 51 s of real time with no failed assertion. It had a limit of 50 s, and a low priority on full cores.

## Causes and fixes

1. **The first saves waited for the first entry,** twice over. The leader proposed nothing until it had applied that entry, and its streams began only once Raft's probe was answered. Now each stream starts where the recount said that the voter's log ends, which is no acknowledgement.
   And the leader proposes at once if all that it inherits are saves and changes to the catalog, of its own history. Either half alone gains nothing: the second was tried alone in 128 runs.
2. **The first in turn had the shorter log.** With three of five left it cannot win, and the next waited 50 ms for its turn. That was the run of 365 ms. A voter now skips those whose logs it knows to be behind, if every vote is needed.
3. **A coordinator threw its first replies away.** This was most of the tail. Every 500 ms it tells the leader that it is at work. A new leader answered that at once, with the mark of the last leader's last entry, which was later than the coordinator's own.
   The saves that were open had not shown that mark, so their replies could have been of another log. Each was dropped, and made again 20 ms later. Under load that would be every save that had waited for the election. A new leader now answers once its own first command is applied.
4. **A request with a mark that the new leader had yet to apply waited for a read,** which takes two or three round trips at the start of a term. It now waits only for the leader's first entries.

**Wrong guesses.** The note's round trip was blamed first. It moved the median, but 0.8.0 failed about as often. Then a caller was thought to be stuck at the coordinator that is cut off. The trace shows every caller leaving it after 91 ms.

**Cost.** A voter gets a new leader's first entry twice. No format changes.

**What is left.** The slowest runs have a late election, a leader that is alone in its zone, and a mark to wait for. That is three round trips after the recount, and little is to spare.

**Tests.** The test has its first form again, with 300 ms for every run. For a time it allowed that for the median of five. `TestASaveThatWaitsForANewLeaderTakesTwoRoundTrips` and `consensus/opening_test.go` have the causes.
