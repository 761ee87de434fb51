# A rush of slow provers expired challenges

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

**What is left.** The first 25,000 still overfill so thin a link: waits reach 10 s for every tenant, the lead can move, and a caller who was told to come back may need over 40 s to collect a saved verdict.
The bound is for each tenant, and tenants do not take turns in the outbox.

**Tests.** `TestARushOfSlowProversIsHeldToWhatTheLedgerCanSave`, and the others in `outstanding_test.go`.
