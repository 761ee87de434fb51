# A replica whose file of rows was deleted stayed out

- **Found by** a tester (a model), [on a cluster](../testers-scripts-0.8.0.md). 0.7.0 has it too.
- **Showed:** the replica reopened its folder every 0.6 s, and took no part.
- **Cause:** [the repair of rows](restart-leaves-damaged-rows.md) began only when packing read them, and a pack that changes nothing in the catalog reads none. The writing of the snapshot then missed the file.
  Every failure of that write stopped the store, since either snapshot might be on disk, and so the repair was cancelled. A flipped bit did not show it, because the write checks only that the file is there.
- **Fix:** missing rows are found before the snapshot's file is touched, so that error no longer stops the store. Packing then takes a peer's snapshot.
- **Test:** `TestAReplicaKeepsItsPartAndPacksAgainAfterItsRowsWereDeleted`. Without the fix its log has the tester's symptom. The tester's script was not run again.
