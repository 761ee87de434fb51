# One zone's disks from just after a restore made a second ledger

**Found by** an independent tester (a model) of clients' records, on a cluster.

**How it showed.** One replica of three, one coordinator of two and one verifier of five were put back, in a partition, to just after a restore. They served beside the real ledger, without 30 returned verdicts. So did a zone that lost power just after a restore, and came back cut off after the operator had restored elsewhere. Release 0.6.0 had it.

**Cause.** A restored replica is the only voter, and one verifier was witness enough for a history that no known mark belonged to. Nothing on those disks says how long ago the restore was.

**Fix.** A coordinator that knows any mark, its own or a verifier's, needs half of the verifiers or another coordinator, as at any start.

**Considered.** A time limit after the restore leaves the same fault within that limit, and rests on clocks.

**Cost.** After a force or a restore with most verifiers lost, the first coordinator needs `--without-witness`.

**What is left.** One verifier is still enough where neither it nor the coordinator has any mark, since a recovered cluster must serve before its fleet is back. Disks from between a `recover` and its first answer are like that. Their replica saves nothing without its learners, if the plan has any.

**Test.** `TestAHistoryIsNewOnlyToAClientThatKnowsNoMark`.

`TestKnownARollbackToJustAfterARecoveryTakesOneVerifier` shows what is left, and is expected to fail.
