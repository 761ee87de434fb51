# A force is refused for the very replica that status names

**Found by** a tester (a model). It was new in 0.8.0. Nothing was lost.

**How it shows.** `replica status` says that l2 waits for l3. The operator can reach l3, and the survivors cannot. `replica force` then changes nothing, and says that l2 "no longer hears l3".
That happened in 10 of 16 runs of one script, and in none of 4 under 0.7.0. Stopping l3 or restarting l2 gets past it.

**Cause,** shown in the simulation of consensus. A force may leave out a replica that its operator reaches only if the operator was told that it is awaited. `checkSurvivors` takes those names from a recovery alone.
But a replica that has run all along also waits, if only a suspended one could make up its majority, and it is in no recovery.

**Fix.** The check also counts the voters that only a suspended one could stand in for, as `replica status` does. It costs nothing.

**Test.** `TestAForceGoesOnWithoutTheReplicaThatStatusNames`.
