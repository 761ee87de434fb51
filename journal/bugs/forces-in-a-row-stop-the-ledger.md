# Forces in a row can leave the ledger stopped

- **Found by** a long run of the simulation of forces. **Open.** 0.7.0 fails at the same step of the same seed.
- **Shows:** five replicas are forced three times in eleven seconds, under faults. One ends in a later history than the rest, and says that it and two others have committed different entries. No leader is elected. No returned verdict is lost.
- **Cause:** not traced.
- **Test:** `go test ./internal/ledger/consensus -run 'TestRandomForcesLose.*/5' -first-seed 20027 -seeds 1`. Seed 22668 does the same with three replicas, also in 0.7.0.
