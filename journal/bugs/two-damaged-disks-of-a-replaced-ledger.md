# A replaced ledger with two bad disks of three applies another entry

- **Found by** a long run of the simulation of operations. **Open**, outside the fault model. 0.7.0 fails at the same step of the same seed.
- **Shows:** a, c and d vote, and a and d apply entry 149. a is put back to an old disk, and the ledger is restored elsewhere. The old replicas are started again, and d's log is damaged from entry 148.
  d later applies another entry at 149. The restored ledger has the first.
- **Cause:** both holders of the entry had lost it, one by an old disk and one by damage. The simulation excuses a replaced ledger whose majority has gone back, but counts only old and empty disks.
  d gives up its damaged entries because both others say that they lack them, and a cannot know that its disk is old. [The simulation now counts such damage](../seeds-0.8.0.md).
- **Test:** none. `go test ./internal/ledger/consensus -run TestRandomOperations/3_founders_and_2 -first-seed 24881 -seeds 2` showed it when it was found, but that seed has since taken another course.
