# After a restore or a force, a replica served before it had the archive's list, and took no revocation from it

**Found by** a reviewer of the design (a model), by reading, and an independent tester (a model), on a cluster.

**How it showed.** An erased subject was served for 7 s after a force. A key that the bucket listed as revoked worked, and a held subject was erased.

**Cause.** The first look had 5 s, its error was dropped, and a force came after it. Only erasures were taken, since other changes may be an intruder's.

**Fix.** A new history serves nobody until it has read the list, and records that, so that no later start waits. It also takes holds, and the writes that end or replace a right. The list is read 16 objects at a time, and again if the leader replaces it meanwhile.

**Cost.** If the bucket is down just after a restore or a force, checks stop until it is back, or the replicas are started without `--archive`. An intruder's revocations and recovery key come back, unless `--erasures-only` was given the archive or the lists.

**Test.** `TestARestoredLedgerServesNobodyUntilItHasTheArchivesErasuresAndRevocations` and `TestAListThatIsRewrittenWhileItIsReadIsReadAgain`.

**Wrong guesses.** A second tester (a model) broke the first fix three ways. It left a replaced recovery key in force, brought back a hold that had been lifted, and closed a tenant twice when the whole change arrived later. See `TestWhatIsTakenFromTheArchiveIsItsLastWordAndIsMadeOnlyOnce`.
It also ended a replica that the forced ledger ran on, so [the removal of a node](removed-node-after-force.md) is no longer taken.
