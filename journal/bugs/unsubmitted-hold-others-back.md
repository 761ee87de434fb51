# One tenant's unsubmitted challenges hold the others back

**Found by** a second reader (a model) of [the counted queue](../counted-queue.md), in admission's simulation and not on a cluster. **Open.** 0.7.0 did not have it.

**How it shows.** The ledger can save 2,000 checks a second. One tenant asks for 1,600 and submits at once. From second 5 another asks too, and submits nothing. One run each:

| The other tenant's asks a second | Admitted of the prompt tenant's, in 0.7.0's design | Now | Its worst second | Whole again at second |
|---|---|---|---|---|
| 500 | 100% | 98% | 1,376 | 36 |
| 5,000 | 100% | 73% | 422 | 58 |

The refusals name the ledger, which is half idle. No admitted check waits longer than 100 ms at p99, and no verdict is wrong.

**Cause.** Challenges that are out count as work to come until they expire, 30 s later. The forecast then lowers the one budget that all tenants share, where 0.7.0 held back only the tenant that had them out.

- Until the first expire, nothing can tell them from slow provers', and an equal share of 1,000 is what max-min fairness would give in a real rush.
- The prompt tenant falls below that share for about 5 s, since all tenants repay what the other was admitted before the capacity was known.
- It stays limited for over 20 s after the first have expired, since each lapsed challenge excuses only one more.

`TestOnlyTheTenantWithTooManyChallengesOutIsHeldBack` guarded against this, and went with the bound. Its replacement's second tenant asks for 100 a second, which is always under its share.

**Not tried.** Apply the forecast only to tenants whose own challenges are ahead. A prompt tenant's work shows in the queue at once, so the counted queue can cut it when the slow work does arrive.
That needs a second budget in the grant, and a debt for each tenant.

`TestKnownChallengesThatAreNeverSubmittedHoldAnotherTenantBack` is expected to fail.
