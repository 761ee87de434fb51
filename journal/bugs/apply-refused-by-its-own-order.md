# `apply` refused half way a plan that its dry run had passed

**Found by** an independent tester (a model) of the fixes to the guards.

**How it showed.** Two of five verifiers were dead, and a plan removed them and two more. The dry run passed. The real run drained one and was refused at the next. So was a plan that moved one verifier, and changed the metro of a later one to make up for it. 0.5.0 applies both.

**Cause.** It was a cost of [guarding during an outage](retire-during-outage.md) and of [weighing moves](rotations-and-moves-unguarded.md). The dry run weighs the whole plan. The service weighs each step alone, and the steps came in the order of the nodes.

**Fix.** `apply` first drains the idle verifiers that it removes, and makes the edits that take no working node out of service.

**Left.** If a plan changes only the address of a verifier that is down, the dry run does not wait for that one to return, and the real run does. That is by reading.

**Test.** `TestAPlanThatGivesUpDeadVerifiersIsNotHeldUpByThem` and `TestAPlanMovesAVerifierAfterTheEditsThatMakeThatSafe` in `internal/node`, and both cases on a cluster.
