# A verifier counted as a witness though its marks could not be checked

**Found by** a reader (a model) of the witnesses. An independent tester (a model) of the ledger's fixes showed it on a cluster.

**How it showed.** The authority was rotated, and one verifier had yet to renew its certificate. The replicas' and coordinators' machines were put back to before the new authority was staged.
A returned verdict was `not_found`, though every verifier had kept running.

**Cause.** Only that verifier could still connect. Its marks were signed under the new authority, so the coordinator ignored them, and took its beat for a witness's.

**Fix.** Until a coordinator that starts has a witness, it hangs up on a verifier that brings a note under an unknown authority, with a certificate newer than its own.

| Option | Why not |
|---|---|
| Take marks that cannot be checked | One lying verifier could stop the ledger |
| Count no verifier that brings any rejected note | Verifiers keep the notes of removed coordinators and revoked authorities, so an ordinary start would have no witness |

A revoked coordinator's marks are still ignored. By reading, whoever knows of the revocation has a mark or a ledger from after it.

**The same in a running coordinator.** A developer (a model) showed it on a cluster, with a coordinator that woke from a memory older than the new authority. After an absence, it now needs a verifier whose notes it can check.
A coordinator that is only cut off cannot get there: a rotation waits for it, and once it is removed the verifiers refuse it. Both were tried.

**Test.** `TestAVerifierWithMarksUnderALaterAuthorityIsNoWitness` and `TestAfterAnAbsenceAVerifierWithMarksUnderALaterAuthorityIsNoWitness`.
