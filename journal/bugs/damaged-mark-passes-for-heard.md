# One flipped bit in a coordinator's marks let a force set a returned verdict aside

**Found by** an independent tester (a model) of marks and forces.

**How it showed.** The newest slot of `ledger-marks` was damaged. The coordinator went by the slot before, and logged nothing. The force counted it as heard.

**Cause.** A slot that cannot be read was taken for a write that had been cut short, after which nothing is returned. The two cannot be told apart.

**Fix.** With any unreadable slot, the coordinator logs an error and keeps its last mark as if it were another node's. A coordinator with no marks of its own already counted as unheard. The file stores it that way too, so a second restart does not forget the doubt. The ledger's first reply ends it.

**Cost.** Damage to the older slot has the same effect. If verdicts are in doubt, a force or a restore then needs `--without-coordinator`.

**Test.** `TestAForceWaitsForTheCoordinatorThatReturnedAVerdict/whose_marks_are_not_damaged`.
