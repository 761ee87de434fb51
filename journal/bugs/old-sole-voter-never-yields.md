# One old machine, from when it was the only voter, stopped the ledger

**Found by** an independent tester (a model) of clients' records, on a cluster. The same script stopped release 0.6.0 too, whose cause was not looked for.

**How it showed.** A machine was put back to just after a restore, and started before the two intact replicas. It led alone and never answered them, so no verdict was given. `replica status` showed only that one, and its advice to restore lost 30 returned verdicts.

**Cause.** A replica ignores a change of members if its own log has gone on in a later term, since [a proof](../binding-proof.md) has then given that change up. But a sole voter makes later terms by itself. So it never learnt of the others, and their refusal never reached it.

**Fix.** A sole voter always takes a later membership. It then stops leading and is shut out, and the others go on. A change that a proof gave up cannot mislead it: that is one version ahead at most, and it takes two changes to go from three voters to one.

**Wrong guess.** That the existing test covered this. Its old machine saved so much that its log was the longer, and so it saw the conflict itself.

**Cost.** None. As after any start beside an absent replica, the others need the coordinators' proof, or the old machine started on an empty folder.

**Test.** `TestOldMachineThatLedAloneAndSavedNothingStopsToo`.
