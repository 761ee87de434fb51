# A read error in the log was never repaired

**Found by** an independent tester (a model) of the ledger.

**How it showed.** With EIO on one old segment, each audit read caused an election, the replica never packed again, and `status` passed.

**Cause.** Only a bad checksum counted as damage. Any other error restarted the replica's engine.

**Fix.** EIO on a read of an applied entry is damage too: the replica writes a peer's copy over it, or takes the peers' pack. A replica that cannot pack now says so in `status`.
EIO while the folder is being opened is still only tried again, since a passing fault of shared storage must not make every replica give up its log.

**Test.** `TestAnEntryThatCannotBeReadIsRepairedWithNoElection` in `internal/ledger`.
