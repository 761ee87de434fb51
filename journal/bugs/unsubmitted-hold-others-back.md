# One tenant's unsubmitted challenges hold the others back

**Found by** a second reader (a model) of [the counted queue](../counted-queue.md), in admission's simulation and not on a cluster. **Fixed.** 0.7.0 did not have it.

**How it shows.** The ledger can save 2,000 checks a second. One tenant asks for 1,600 and submits at once. From second 5 another asks too, and submits nothing. One run each:

| The other tenant's asks a second | Admitted of the prompt tenant's, in 0.7.0's design | With the bug | Its worst second | Whole again at second |
|---|---|---|---|---|
| 500 | 100% | 98% | 1,376 | 36 |
| 5,000 | 100% | 73% | 422 | 58 |

The refusals name the ledger, which is half idle. No admitted check waits longer than 100 ms at p99, and no verdict is wrong.

**Cause.** Challenges that are out count as work to come until they expire, 30 s later. The forecast then lowers the one budget that all tenants share, where 0.7.0 held back only the tenant that had them out.

- Until the first expire, nothing can tell them from slow provers', and an equal share of 1,000 is what max-min fairness would give in a real rush.
- The prompt tenant falls below that share for about 5 s, since all tenants repay what the other was admitted before the capacity was known.
- It stays limited for over 20 s after the first have expired, since each lapsed challenge excuses only one more.

`TestOnlyTheTenantWithTooManyChallengesOutIsHeldBack` guarded against this, and went with the bound. Its replacement's second tenant asks for 100 a second, which is always under its share.

**Fix.** A grant has two budgets. The forecast's holds only tenants whose own challenges are out. A tenant is prompt if it has no more out than it got and submitted in the last 3 s, and only a queue limits it.
What a prompt tenant takes beyond the fair share is not counted as debt, or it would starve the slow one. The prompt tenant above now gets all of its asks, and the other its share of 1,000.

**What that cost, and its cure.** If the other tenant's provers do submit, 10 s later, the ledger is a third over its capacity until the queue shows it. Checks then waited for 3.2 to 3.7 s, since the budget was steered at the mean lag of all checks.
It is now steered at the lag of the quick ones, if they are over 30% of all. Each tenant then gets over 40% of the capacity, and no check waits 2 s.
A mean that only weighted slow checks less (by 20 or 100) also did that, but served 0.95 and 0.93 of the capacity in a rush of slow provers alone, and failed another test.

**Left.** The abandoning tenant still lowers the share of other tenants with slow provers. Until its first challenges expire, nothing can tell it from them.

**Tests.** `TestChallengesThatAreNeverSubmittedHoldNoOtherTenantBack` and `TestSlowProversGetTheirShareBesideAPromptTenant`.
`TestKnownChallengesThatAreNeverSubmittedHoldBackAnotherTenantsSlowProvers` shows what is left: 85% of a load that fits is admitted.
