# After a force, the next erasure or expiry deleted damaged files that did not hold its data

**Found by** an independent reviewer (a model) of the fixes to backups. It was what was left of [another bug](aside-deleted-for-old-erasure.md).

**How it showed.** A replica moved its damaged files aside, and the ledger was forced with `--accept-loss`. The next removal of any tenant deleted those files, though they were the last copy of verdicts that the force gave up.

**Cause.** Damaged files cannot be shown to lack the removed data, so they were deleted whole.

**Fix.** A purge rewrites them one file at a time (`store/salvage.go`). It keeps each verdict that fits its checksum, unless the ledger has its entry or a removal covers it. Packs are redacted by number, as stray packs are. Verdicts in the log have no number, so they follow the rule of those that are set aside, unless their revision or place shows that they came after the removal.

**Cost.** Each later removal reads those files, and they take disk until an operator deletes them. The damaged parts and the catalog still go, and so does a pack whose directory is damaged, since any of them may name an erased subject. A lost verdict in a pack expires only with the first verdict that was saved after the force. No command reads these files.

**Test.** `TestARemovalTakesOnlyItsOwnVerdictsFromFilesThatWereMovedAside`, and its neighbours in `salvage_test.go`. On a cluster, the reviewer's case lost the last copy at the first erasure. With the fix it stayed through three erasures of others, and each erased subject had left the log files when the service said so. `TestFilesThatWereMovedAsideOutlastTheRemovalsThatHadLeftThem` now looks for the snapshot in the folder, since the folder stays.
