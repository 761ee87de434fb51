# A recovery seemed to miss a committed entry

- **Found by** a long run of the simulation of ambushes, with three replicas. **Closed:** the simulation's check was wrong, and nothing could be lost.
- **Showed:** a starting replica ended its round with a floor at index 165 of one term, though index 165 of the next term had been committed before it asked.
- **Cause:** nobody was suspended. The trace of seed 27650, in which b and c had committed that entry and a had never seen it:

  | Step | Event |
  |---|---|
  | before 841 | b goes back to a disk without the entry |
  | 892 | a restarts on its own, whole disk. b answers that it lacks the entry |
  | 900 | b catches up from c, so another disk may be lost |
  | 926 | c goes back to an old disk, and answers that it lacks the entry. a's round closes |

  A round of three voters asks once, so its answers can straddle two lost disks. That needs two other replicas to forget in turn, and so cannot happen while the asker is itself the minority.
  An asker that forgot nothing still has all that it promised, and is just a follower that is behind. c, which did forget, must hear b.
- **Fix:** the check excuses a run of three that forgot nothing, and only if another disk is lost while it asks. Asking twice would have satisfied the old check, at a round trip for each restart and with no gain.
- **Test:** `TestARoundThatStraddlesTwoLostDisksLosesNothing` plays the trace, and then leaves a and c alone together.

That run was at 048b8e3f, and played every simulation on 8,960 seeds from 20000 to 29999, or half as many where it plays half by default. It repeated [the earlier run's failures](../suspended-voters.md#results), and had these too:

| Seed | Simulation | Result |
|---|---|---|
| 28083 | Forces, five replicas | [A replica of the ledger's own history is told to give up its data](shut-out-by-its-own-force.md) |
| 26508, 27403, 28789 | Forces | [Service did not return](forces-in-a-row-stop-the-ledger.md) |
| 28210 | Operations with suspensions | [Service did not return](given-up-replica-holds-up-a-start.md) |
