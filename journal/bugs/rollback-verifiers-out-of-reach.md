# A rollback was served while the verifiers were out of reach

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A site started on snapshots before its link to the verifiers was up. Its coordinators were ready, and answered `not_found` for a returned verdict.

**Cause.** A coordinator that heard nobody for a second went on with no marks.

**Fix.** Once the ledger has verdicts, it waits for a verifier, or for a coordinator that has heard one.

**Cost.** With every verifier and every other coordinator gone, it must be started with `--without-witness`.

**Test.** `TestACoordinatorThatHearsNoWitnessWaits`.
