# One stale verifier vouched for a ledger that had been put back

**Found by** its author, by reading, and shown on a cluster by an independent tester (a model).

**How it showed.** Most replicas were put back while the serving coordinator and four of five verifiers were cut off. A coordinator and a verifier that had been off served the old log.

**Cause.** One verifier counted as a witness.

**Fix.** A coordinator that starts, or that has lost the ledger, needs half of the verifiers or another coordinator. One verifier is enough [only after a recovery on new machines](one-zone-from-the-restore.md).

**Open:** the same happens if half of the verifiers know no better. The nodes that run then hold just what they would after a plain power cut in which the others died. To wait for those would stop every such restart.

**Cost.** With most verifiers and every other coordinator down, a coordinator needs `--without-witness` to start.

With an archive in reach, [the backup stops such a ledger](rollback-of-every-node.md) if it has any of the lost verdicts.

A second developer (a model) checked this by reading. The argument holds for verifiers that are put back. It does not for those that were only away: a coordinator could have most verifiers keep its mark before it returns a verdict. That would add a round trip to most verifiers to each check, and stop checks when half are down. It was not tried in code.

A third tried it on paper. It cures the case of verifiers that were only away, since the half that a start hears then includes one with the mark. It fails as soon as that one verifier is put back with the replicas. [Its cost](k4-copied-majority.md#the-verifiers-as-arbiters) is that of the cure for copied majorities, and it was not built either.

**Test.** `TestAFewVerifiersAreNoWitnessAgainstARollback`. `TestKnownARollbackPassesIfMostVerifiersKnowNoBetter` is expected to fail.
