# Usage took jumps of the numbers for skipped verdicts, and the reverse

**Found by** a developer, a model, by reading. Another found the second half.

**How it showed.** Release 0.6.0 passed over verdicts that had expired, and the ledger had at some time been restored or forced. Those days were short, with no doubt named.
And if the numbers had jumped with no restore, as after a restart of all replicas, the first expiry gave whole counts a doubt for good, and `GET /v1/usage` answered `conflict`.

**Cause.** That release kept no record of what it skipped. A total below the cursor was taken to show it, unless there had been a recovery.

**Fix.** The total is compared with the size of the tenant's checkpoint tree, which has one leaf for each verdict.

**Test.** `TestAJumpOfTheNumbersIsToldFromVerdictsThatWerePassedOver`.

**A lead that did not hold.** A tester (a model) suspected that a plain stop of all replicas across midnight gives a doubt by itself. Real nodes in fake time, with one replica stopped for 4 minutes across midnight, answered `complete`,
whether or not the coordinators stopped too. Such a stop is recorded as unmeasured time, and not as a leap.
