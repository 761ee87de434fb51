# A restart of the replicas wiped out missed slots

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** A server missed 23 slots, all replicas were restarted, and it was then `confirmed` with none missed.

**Cause.** Missed slots are scored at the next verdict, and none was if that had another epoch, in case the time had jumped.

**Fix.** They are scored across epochs. Time that an epoch skips is an outage anyway, and time that passes twice is scored once.

**Cost.** None.

**Test.** `TestANewEpochForgivesNoMissedSlot`.
