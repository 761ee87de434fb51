# `apply --dry-run` passes plans that `apply` refuses half way

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** One plan removes every coordinator that a stopped verifier knows. Another has ten replicas.

**Cause.** The dry run asked only for the impact. Stranding was checked by the removal, and the number of replicas after the join was saved.

**Fix.** A proposal's impact includes the nodes that its coordinators' removal would strand. Replicas are counted when a plan is compared, when a token is made, and before a join is saved.

A verifier that is off, and that the same plan moves, was still taken for one that is removed. Such a plan's end is now weighed too. Leaving that verifier out of the nodes that stop was wrong, since another coordinator may hear it.

**Test.** `TestAPlanCannotStrandANodeThatIsOff` and `TestAPlanCannotHaveMoreReplicasThanALedger` in `internal/node`.
