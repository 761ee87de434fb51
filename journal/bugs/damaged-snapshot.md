# A damaged snapshot or a missing first segment needed an operator

**Found by** two independent testers (models), of the ledger and of the record of clients' requests.

**How it showed.** With one bit flipped in `snapshot`, or without the oldest file of its log, a replica never opened its folder again, though both peers were well.

**Cause.** Repairs copy entries, and these files are what the entries start from.

**Fix.** All such damage has one way out. The replica moves its files into a folder within its data folder, and recovers as an emptied replica, which was already safe.
It waits until a majority of the others have their folders open, so a fault that strikes most replicas moves nothing. It deletes the old files once it has caught up with the same history,
since no erasure would reach them. After a force or a restore it keeps them.

**Cost.** The disk needs room for both copies meanwhile. Keeping the packs in place would save that, but they would then need their own check for erasures.

**Tests.** `TestAFolderThatIsBeyondRepairIsFilledAgain` and `TestNothingIsMovedAsideWhileMostFoldersAreBeyondRepair` in `internal/ledger`.
