# Retention deleted everything while clocks were ahead and no verifier was in reach

**Found by** an independent tester (a model) of retention and recovery.

**How it showed.** Replicas and coordinators restarted 40 days ahead, cut off from the verifiers. Verdicts two minutes old expired.

**Cause.** With under three verifiers up, the ledger's date was used unchecked.

**Fix.** Retention and least ages take the earliest of the ledger's, the verifiers' and the coordinator's dates, and wait if the verifiers' is unknown.

**Cost.** Nothing expires while under three verifiers are up.

**Test.** `TestNothingExpiresUntilTheVerifiersConfirmTheDate`.
