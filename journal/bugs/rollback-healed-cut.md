# A coordinator whose cut healed served a rollback

**Found by** an independent tester (a model) of the ledger.

**How it showed.** A coordinator was cut off from all nodes while another returned a verdict. That one died, and the replicas' machines were put back. When the cut healed, in 2 tries of 8,
it reached the ledger before the verifiers. It answered `not_found`, or kept a mark that later stopped the newer disks.

**Cause.** Only a coordinator that started waited for a witness.

**Fix.** After losing most replicas at once, or hearing no leader for a second, a coordinator and its worker [send the ledger nothing](../durable-witnesses.md#a-coordinator-that-was-absent) until they have the others' marks.

**Cost.** A few round trips after each such outage, 1 s if a coordinator hangs, and 2 s if a verifier is down too. With a coordinator and all verifiers down, it answers nothing until one returns.

**Tests.** `TestAClientThatWasAbsentIsToldOthersMarksBeforeItAsks` and `TestAfterAnAbsenceItHearsAllOtherCoordinatorsOrAVerifier`.
