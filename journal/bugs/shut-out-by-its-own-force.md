# A replica was shut out by its own force

- **Found by** seed 28083 of the simulation of forces, with five replicas, at 048b8e3f. **Fixed.** 0.7.0 has it too.
- **Showed:** a replica was told that its ledger had been replaced, though it had applied nothing that the ledger lacked. Following that advice lost nothing.
- **Cause:** it won a force, set aside an entry that an earlier force had committed, and restarted. Another replica knew of that commit, won a later term of the same force, and kept the entry.
  Its greeting already showed the new history, while its last applied entry was still the old one. The first replica took that for a conflict, and a conflict with a leader for the end.
- **Fix:** a tail is no conflict once the peer knows that the tail's own history has committed.
- **Test:** `TestATailThatALaterWinnerOfTheSameForceReplacesIsNoConflict`.
