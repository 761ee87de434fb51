# A force of a working ledger set verdicts aside

**Found by** a reviewer (a model), by reading, and then shown on a cluster.

**How it showed.** One replica of three restarted while it was cut off from the leader, and said that it was waiting. `replica force --accept-loss` went ahead, though the other two were saving 500 verdicts a second. The leader was killed at that moment: 10 entries were set aside, and 222 open challenges expired. Whether any of those verdicts had been returned was not checked.

**Cause.** The command asked only whether some replica was waiting.

**Fix.** If a replica leads, the command makes a linearizable read, and refuses if that is answered.

**Cost.** A force waits up to 3 s for a leader that has just lost its majority. A ledger that finds a leader after that read is still forced.

**Test.** `TestOnlyALedgerThatHasStoppedIsForced`, and the same case on a cluster.
