# One coordinator served a rollback that another refused

**Found by** an independent tester (a model) of clients' records.

**How it showed.** A coordinator was cut off from the replicas while the lost verdicts were saved. Afterwards it answered `not_found`, and signed a number again.

**Cause.** A leader refused only the request whose mark it lacked, and coordinators took each other's marks only as they started.

**Fix.** The leader notes that mark on disk, passes it to its peers, and checks every request against it. Verifiers pass a coordinator's mark on once it stands still.
Passing on every change would cost a message for each verifier and each pair of coordinators, twice a second.

**Cost.** One coordinator that has served old disks stops the newer ones too, until a restore.

**Tests.** `TestALedgerThatLacksOneClientsMarkServesNobody` and `TestNotesReachANewCoordinatorDirectlyOrThroughAVerifier`.
