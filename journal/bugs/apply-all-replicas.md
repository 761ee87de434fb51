# `apply` refused to move the ledger to new replicas

**Found by** an independent tester (a model) of operators' tools.

**How it showed.** With six working replicas, a plan that left out the first three was refused: "3 of 6 replicas would be working".

**Cause.** The removals were weighed as if those replicas stopped together, though each makes the majority smaller.

**Fix.** `apply` asks for them to be weighed in turn, as the real removals are.

**Cost.** One optional field, `in_turn`, in `POST /v1/impact`.

**Test.** `TestReplicasThatAreRemovedInTurnAreWeighedInTurn`.
