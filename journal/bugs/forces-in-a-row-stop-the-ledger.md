# Forces in a row can leave the ledger stopped

- **Found by** a long run of the simulation of forces. **Open,** and left so on purpose. 0.7.0 fails at the same step of the same seed.
- **Shows:** replicas are forced several times within seconds, under faults. One ends in a later history than the rest, and says that it and others have committed different entries. No leader is elected. No returned verdict is lost.
- **Cause:** one force commits its first entries on a replica that the next force leaves out. The winner of the next does not know that they are committed, sets them aside, and restarts before it has committed anything.
  Its log then looks just like that of an *older* force on a clock that was ahead, which would win the election and lose verdicts. So it refuses that replica, and each start waits for the other.
- **Way out:** in all five seeds, each of these restored service with every returned verdict: another force, an empty folder for the replica with the later history, or empty folders for those that it names.
- **Why it is not fixed:** the replica often remembers the earlier force's view, which seems to show that its own force came later. But the view is kept with the credentials, so an old disk under newer credentials looks the same.
  The log would have to record which history each force replaced.
- **Test:** `TestKnownAForceThatLeavesOutTheLastForcesLeaderCanStopTheLedger`. It was found at ba3b9965, with seeds 20027 and 27403 of `TestRandomForcesLose.*/5`, and 22668, 26508 and 28789 for three replicas.
