# A host that kept the service overloaded had no slots scored

**Found by** the developer (a model) of the fixes to watched servers, by reading.

**How it showed.** While the tenant asked for more than its share, its agents were refused too. None of its slots counted, so data that was partly abroad raised no flag.

**Cause.** Slots drew on the tenant's one share, and a refusal of any agent excused all slots in the region.

**Fix.** The first ask of each slot draws on a share of its own, and only a refusal of such an ask excuses slots. Repeats, follow-ups and checks of keys draw on the tenant's.

| Option | Why not |
|---|---|
| Never refuse a slot | Tenants could get 10,000 checks a second past admission |
| Excuse no slot for load | An overload would flag honest servers |
| Score only the slots that were answered, like any others | A host would answer the lucky ones, and clear its score |

**Cost.** A tenant with data can take two shares of a full service.

**Test.** `TestATenantsFloodDoesNotCrowdOutItsSlots` and `TestAHostThatKeepsItsTenantOverloadedHasItsSlotsScored`.

## Slots that are still excused

A tenant's slots alone can exceed its share, and a flood can stop the ledger. If that touched every slot, a server with slow answers stayed `confirmed` on the verdicts that got through.

**Fix.** A CONFIRMED slot is now scored whatever the outage, by its anchors' signed counts. A clean one takes off only what such slots have added, and none earns credit in a statement.
So a host must choose between the flag and its confirmed time. The stored progress has one more optional field, which 0.5.0 ignores.

On a cluster, all replicas were paused for half of each slot, and one read in eight of the server's disk took 60 ms. Before, it was `confirmed` after 33 such checks, with no incident.
After, it was flagged with `slow_answers`. With a sound disk it stayed `confirmed`. Another tester's run gave the same: flagged within 23 checks, where 0.5.0 was not after 35.

**Test.** `TestNoOutageLetsAServerWithSlowAnswersStayConfirmed`, `TestLuckySlotsInAnOutageClearNoFlagFromBeforeIt` and `TestASlotThatAnOutageTouchedCountsOnlyByAConfirmationsSlowAnswers`.

**Left then.** A host that withholds its slow slots in such a time is not flagged. It stays `confirmed` only while one slot in four is clean, and with 5% moved few are.
The statement lists the outage, and gives no credit for those slots.

While the ledger is stopped no fix is possible: an honest agent's submission is not saved either, so both leave the same record, and a flag for one is a flag for both.
The same holds for a slot whose ask was refused. A slot that got its challenge in an overload could be told apart, but only by a write to the ledger for each challenge, just when it is full. That was not built.

**Fixed later** for overload, by [recording which slots were refused](../own-faults.md). The test is `TestAHostThatWithholdsSlotsWhileOthersAreRefusedIsFlagged`.

Since [0.8.0](../measured-statements.md) no slot is excused in a statement, and one that an outage touched raises no alert. Of these tests only `TestATenantsFloodDoesNotCrowdOutItsSlots` is left.
