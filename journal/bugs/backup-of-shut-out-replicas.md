# A backup was taken of a ledger that had been replaced

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** While the restored replica was down, `backup` copied two old ones that were shut out, and exited with 0.

**Cause.** With no other source it fell back on any replica.

**Fix.** It refuses. `--shut-out` still copies them, since they may hold the only copy of lost verdicts.

**Cost.** None.

**Test.** `TestOldReplicasStopWhenTheyHearTheRestoredLeader` in `internal/ledger`.
