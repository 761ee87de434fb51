# Three replicas elect nobody after operations with suspensions

- **Found by** a long run of the simulation of operations with suspensions. **Open.** Nothing is lost.
- **Shows:** after a force under faults, all three replicas run and wait for no answer. One has the whole log, and nobody is elected.
- **Cause:** not traced.
- **Test:** `go test ./internal/ledger/consensus -run TestRandomSuspensions/operations_on_1 -first-seed 22880 -seeds 40`, at seed 22898.
