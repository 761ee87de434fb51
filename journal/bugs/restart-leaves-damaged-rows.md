# A replica with a damaged file of rows could never pack again

**Found by** an independent tester (a model) of the core ledger.

**How it showed.** One bit in `rows` was flipped. The replica said "cannot pack", and three restarts changed nothing.

**Cause.** A start reads the rows only if the index is behind, and packing only reported the damage. Fetching a peer's snapshot would not have helped either, since a file with the right name was taken for whole.

**Fix.** Packing takes a peer's snapshot, as it does for a damaged entry. A fetch now checks each file of rows that it already has.

**Considered.** Checking the rows at every start. That would take a replica out of the ledger for damage that stops only its packing.

**Wrong guess.** That check was first put in `CopyRows`, which every write of a snapshot calls. The damage then stopped the replica, and the tester's script showed it.

**Test.** `TestAReplicaPacksAgainAfterItsRowsWereDamaged`.
