# A loss of every replica loses the last verdicts

**Open.** The log goes to the archive every 2 s, and not at all for 30 s after all replicas restart. A recovery lacks what was returned in that time.

**Why it stays.** A verdict could be kept from that only by waiting for the bucket, and every check would then stop with it. The pause is what keeps a clone, which looks like a restart, from writing to the real ledger's archive.
Shipping to a separate series during the pause was considered: a clone would then write there, and a recovery could take its log for the real one.
The pause is [no longer prolonged](backup-waits-again.md) by elections, and is a minute under an object lock.

**Test.** `TestKnownALossOfEveryReplicaLosesNoReturnedVerdict`.
