# Two histories could serve after a force or a restore

**Found by** reasoning about [suspensions](../suspended-voters.md), and then by testers (models) on real processes.

**How it showed.** l1 is cut off and suspended, l2 and l3 lose power, and l1 is restored. l2 and l3 then start on their own disks, with a coordinator and half of the verifiers. Both sides served, and the old side's verdicts were lost when the cut healed.
A restored ledger that had never served did the same to one that had. After a force it takes one old disk as well.

**Cause.** The replicas that resume cannot tell, since they have the bytes of a ledger that lost power beside a dead replica. Their coordinator needed half of the verifiers, and two halves need not overlap.
And a history honoured any mark of an earlier one, however late it was given.

**Fix.** Quorums of verifiers share two, a coordinator tells a quorum before it serves a new history, and a history gives up only the marks from before it began. [The design](../overlapping-witnesses.md) has the options, the cost and what is left.

**Open:** verifiers that all lose power within 2.4 s of a new history's first verdict can forget it. The ledger then stops when the two sides meet, and loses nothing unasked.

**Wrong guess.** That no cure was possible, because no rule of the replicas could stop them. They do still elect a leader. It is enough that no coordinator serves from it.

**Tests.** `TestTheReplicasThatARestoreGaveUpServeNobodyOnceItHasServed`, `TestAReplicaThatAForceGaveUpServesNobodyBesideAnOldDisk`, `TestARestoreDoesNotReplaceWhatTheOldLedgerReturnedAfterIt` and `TestNothingOfANewHistoryIsReturnedBeforeTheWitnessesKnowOfIt`.
They replace two expected failures which required that the replicas themselves stop, and had no witnesses.
