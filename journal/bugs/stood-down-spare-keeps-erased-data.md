# A spare that was stood down kept erased data

**Found by** an independent tester (a model) of the runbooks.

**How it showed.** A spare copied the ledger and crashed, and the dead replica returned, so the spare was taken out of the ledger again. It came back, and `status` passed.
A later erasure was called purged while the running spare's log had the subject's verdicts.

**Cause.** Only members follow the log, and only members were asked whether they had purged.

**Fix.** A spare empties its data folder when it hears a leader or a follower of the same history whose membership lacks it. An erasure is purged, and `status` passes, only once every spare that is no member says that it stores nothing.
A copy from before a restore or a force may have verdicts that the ledger has lost. So that one is kept, and `status` asks the operator to empty the folder.

**Not chosen.** The catalog could record which spares have been called on, so that a silent one which never was holds nothing up. But 0.8.0 kept no such record of the spares that it stood down.

**Cost.** While a spare does not answer, no erasure is called purged, as with a member. `status` already failed for it. A spare that is called on again copies the whole ledger again.

**Tests.** `TestASpareThatIsStoodDownDeletesItsCopy`, `TestASpareKeepsVerdictsThatARestoreHasLost` and `TestAnErasureIsNotPurgedUntilASpareThatWasStoodDownIsEmpty`.
