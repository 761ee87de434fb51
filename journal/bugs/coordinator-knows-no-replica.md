# A coordinator that was off while its replicas were replaced never started

**Found by** an independent tester (a model) of keys and nodes, by reading.

**How it showed.** It waited for the ledger for ever, at addresses where no replica was left.

**Cause.** A coordinator checked in only with itself, and so learned of replicas only from the ledger.

**Fix.** While it cannot read the catalog it checks in with the other coordinators, and gives the addresses to its ledger clients. So it also hears of revocations while it is cut off from the ledger.
One that knows no replica and no coordinator that is left must be replaced, like any such node.

**Cost.** None.

**Test.** `TestACoordinatorThatWasOffFindsALedgerWithNoneOfItsReplicas`.
