# A recovery beside a suspension missed a committed entry

- **Found by** a long run of the simulation of ambushes, with three replicas. **Open**, and taken to be inside the fault model.
- **Shows:** a starting replica ends its round with a floor at index 165 of one term, though index 165 of the next term had been committed before it asked. The simulation stops there, so no loss was seen, but one could follow.
- **Cause:** not traced. It may be [the cause that three earlier losses share](../suspended-voters.md#three-losses-one-cause).
- **Test:** `go test ./internal/ledger/consensus -run TestRandomAmbushesOfSuspensions/3_ -first-seed 27640 -seeds 40`, at seed 27650.

That run was at 048b8e3f, and played every simulation on 8,960 seeds from 20000 to 29999, or half as many where it plays half by default. It repeated [the earlier run's failures](../suspended-voters.md#results), and had these too:

| Seed | Simulation | Result |
|---|---|---|
| 28083 | Forces, five replicas | A replica of the ledger's own history is told to give up its data. 0.7.0 does the same |
| 26508, 27403, 28789 | Forces | Service did not return |
| 28210 | Operations with suspensions | Service did not return |
