# `fleet report` counted checks that a statement did not

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** One server had 26 checks in the report and 13 in the statement. A proof of a host's own commitment counted as confirmed.

**Cause.** The report took a REJECTED follow-up for a check, and did not compare commitments or borders.

**Fix.** It goes by the statement's rule, in the ledger's order. `rejected` still counts every REJECTED, since that is evidence.

**Cost.** `checks` is no longer always the sum of the three outcomes.

**Test.** `TestEveryCoordinatorAgreesWithTheModel` holds both to the model's counts.
