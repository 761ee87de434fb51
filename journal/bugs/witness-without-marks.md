# A verifier with no marks counted as a witness

**Found by** a reader (a model) of the witnesses. A developer (a model) showed it on a cluster.

**How it showed.** The replicas' and coordinators' machines were put back. One verifier had lost its file of marks, and the other four were out of reach for 15 s. A returned verdict was `not_found`. With the file in place, the ledger stopped.

**Cause.** A coordinator that starts took any beat for a witness's.

**Fix.** It now waits for a verifier that brings notes. There are two exceptions, or ordinary starts would hang: a coordinator with no mark of its own, as after a recovery, and most verifiers coming with none, as those of 0.4.0 do after a restart.

**What cannot be had.** A verifier whose marks are as old as the rollback looks like any other. The manual has that limit.

**Test.** `TestAVerifierWithNoMarksIsAWitnessOnlyIfNoneIsLikelyToHaveAny`.
