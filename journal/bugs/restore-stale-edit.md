# After a restore, a running coordinator forgot that a server was outside

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** The restore lost one edit, and the tenant made two more. One coordinator said `silent/new` and the other `outside`.

**Cause.** A coordinator trusted its memory if its last edit's number was below the ledger's, and a restore uses those numbers again.

**Fix.** It goes back to the stored progress unless the ledger still has that very edit.

**Cost.** None.

**Test.** `TestACoordinatorDropsAnEditThatARestoreHasLost` and `TestEveryCoordinatorAgreesWithTheModel`.
