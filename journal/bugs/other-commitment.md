# A host with none of the data got a statement that confirmed it

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** It enrolled a small file of its own, without the customer's label, for the moment of each challenge. The statement verified, with 88% confirmed and no incident.

**Cause.** A verdict was matched with its server by the kind of proof alone, a confirmation ran on under a new commitment, `verify` compared only the kind, and edits in a gap were not listed.

**Fix.** A verdict counts only for the commitment that it proves, and a confirmation ends with it. Each commitment has its own row, `verify` holds a citation to it, and edits in gaps are listed. See [the design](../watched-terms.md).

**Cost.** After a renewal a server is not `confirmed` until its next slot. A check that is under way at the renewal counts as a missed slot.

**Test.** `TestAProofOfAnotherCommitmentConfirmsNothing`, `TestAStatementMustAgreeWithItsEvidence` and `TestEveryCoordinatorAgreesWithTheModel`.
