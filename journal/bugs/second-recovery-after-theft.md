# A second recovery failed until the first one's backup was whole

**Found by** an independent tester (a model), on a cluster.

**How it showed.** After a recovery under a new authority, `recover` and `backup fetch` called the only backup forged. `--archive-ca` with the earlier `ca.pem` worked, and left out the erasures and revocations that the first recovery had listed.

**Cause.** The keyring that revokes the old authority reaches the list at once, and a fetch applied that to the backup from before it.

**Fix.** A fetch also trusts the authorities of the latest ledger that has a whole backup, as that ledger's own list has them, and says so. The list is still verified without the revoked authority.

**Why that gives a thief nothing.** To forge the backup, a thief of the old authority must write to the bucket. Such a thief could already overwrite the list's objects that revoke it, after which it was trusted.
Only `--archive-ca` stops that, and it still names the only authorities that count. Once the new ledger has a base, the old authority is refused as before.

**Not built.** Listing the checksums of what the first recovery fetched. The same overwrite would remove them.

**What is left.** If the recovery key was replaced in between, it opens no keyring that trusts the old authority. The second recovery then needs `--archive-ca` with both `ca.pem`, and its refusal says so.
The tester of this fix (a model) showed that on a cluster, where the refusal named `--ca`. The test below covers the advice. `TestKnownASecondRecoveryFailsIfTheRecoveryKeyWasReplacedInBetween` has a replaced key, and is expected to fail.

**Test.** `TestARecoveryUnderANewAuthorityIsRunAgainBeforeItsBackupIsWholeOnARealServer`.
