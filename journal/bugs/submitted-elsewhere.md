# A tenant that submitted at another coordinator was refused

**Found by** a developer (a model) of admission. A second (a model) reviewed the fix, and saw its test fail without it.

**How it showed.** In the simulation a tenant asked 18,000 times a second at one coordinator and submitted at another. The ledger had no limit, and 10% of the asks of the first 15 s were admitted.

**Cause.** The first coordinator saw no submission, so all of its challenges counted as [out](unsubmitted-refusals.md), and it knew of no save.

**Fix.** If few of a tenant's challenges come back, its rate follows the recent rise in the saves of all coordinators. All asks are now admitted.

**Cost.** By reading, another tenant's rise can loosen the bound on a tenant whose provers are slow.

**Test.** `TestASuddenLoadIsNotRefusedForChallengesThatWillNotComeBackHere`. `TestSavesThatTheLedgerWasMakingAlreadyAreNotTakenForATenants` guards the fix, and passes without it. The trigger was not played by itself on a real cluster.
