# One zone's disks from just after a restore made a second ledger

**Found by** an independent tester (a model) of clients' records, on a cluster.

**How it showed.** One replica of three, one coordinator of two and one verifier of five were put back, in a partition, to just after a restore. They served beside the real ledger, without 30 returned verdicts. So did a zone that lost power just after a restore, and came back cut off after the operator had restored elsewhere. Release 0.6.0 had it.

**Cause.** A restored replica is the only voter, and one verifier was witness enough for a history that no known mark belonged to. Nothing on those disks says how long ago the restore was.

**Fix.** A coordinator that knows any mark, its own or a verifier's, needs half of the verifiers or another coordinator, as at any start.

**Considered.** A time limit after the restore leaves the same fault within that limit, and rests on clocks.

**Cost.** After a force or a restore with most verifiers lost, the first coordinator needs `--without-witness`.

**The rest, in 0.8.0.** One verifier stayed enough where neither it nor the coordinator had any mark, so that a recovered cluster could serve before its fleet was back. Disks from between a `recover` and its first answer are like that, and denied a returned verdict.
That exemption is deleted, with the record of which history had been served. In a model's trial of 0.7.0 that alone failed, since a ledger with no verdict needed no witness at all. That now holds only for a ledger that has never been recovered.
A recovery with most verifiers lost needs `--without-witness` too.

**Test.** `TestOneVerifierCannotVouchForDisksFromJustAfterARecovery`.
