# A term is used twice after all who knew it were emptied

- **Found by** `TestRandomRollbacks/5_replicas` with `-first-seed 1614 -seeds 1`, in a run of 2,000 seeds.
- **Showed:** b wins term 3. Four data folders of five are then emptied, its voters' among them, and their replicas start. Some get older folders back, and a wins term 3 again. Nothing committed was lost: all that term 3 had was b's first entry.
- **Cause:** `recall` took the term from `ledger-progress` only if it was of the log's history. An empty folder has none, so the replica started in term 0 and overwrote its note with that.
- **It is older than [the second asking](answer-from-before-a-commit.md),** which only moved it to this seed. With that rule off, a script of the same steps also gives two leaders in one term.
- **Harm:** it takes a majority of lost disks. If b's newer folder were then brought back too, two logs would have different entries at one term and index.
- **Fix:** while the log is empty, keep the noted term in the note, and take it up once a log of its history is found.
- **Test:** `TestAnEmptiedReplicaKeepsTheTermOfItsNote`. If most credentials folders are lost too, nothing remembers the term.
