# A force beside a paused replica named no coordinator, and set its verdict aside

**Found by** an independent tester (a model) of the core ledger.

**How it showed.** The only survivor that held a returned verdict was paused. The force said that it gave up only the dead leader. When the survivor woke, the verdict was set aside.

**Cause.** The paused replica's old answer made the majority, while the command asked only the replicas that were up which coordinators they had not heard.

**Fix.** [A force counts only fresh answers, and the winner checks the marks itself.](force-on-a-minority-strikes-later.md) The command also names every voter that does not answer it.

**Test.** `TestAForceCountsOnlyFreshAnswers`.
