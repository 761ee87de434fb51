# A recovered cluster returned verdicts from one disk

**Found by** an independent tester (a model), on a cluster.

**How it showed.** After `recover`, with two of three replicas never started, 50 of 50 checks got verdicts.

**Cause.** The other replicas begin as learners, so the first was a quorum by itself.

**Fix.** The recovery leaves an entry in the catalog. While it is there, the leader saves no verdict unless a quorum of the voters is a majority of all members. The leader then deletes it, so that later learners hold nothing up.

**Cost.** Checks wait until two of three, or four of five, have copied the ledger. Three voters of five would commit on two disks. An operator can remove replicas that will not start.

**`restore` had the same fault until 0.8.0.** It made a ledger of one replica, as its help said, and its runbook served from that. A reviewer (a model) of 0.7.0 lost a returned verdict with one dead disk, in simulated time.
The other enrolled replicas now stay as learners. They are taken from the restored catalog and not from the backup's membership, which the lists do not bring up to date.
The answers to erasures, holds and revocations wait too, except on the routes that replace or remove a replica, which could otherwise never end the wait.
A list that comes late can end a learner's enrolment, so `replica remove` now takes a member that is not enrolled. To remove those unasked could leave one voter serving.

**Tests.** `TestARecoveredLedgerSavesOnlyOnAMajorityOfItsPlan`, `TestARestoredLedgerAnswersNoVerdictOrErasureFromAMinority`, `TestARestoredLedgerServesOnceTheReplicasThatWillNotReturnAreRemoved` and `TestAReplicaThatALateListEndsCanBeRemovedFromARestoredLedger`.

**One more,** found by a tester (a model). The route that removes a replica could not wait for the others, and it removes verifiers and coordinators too. So their revocation was answered from one disk,
and so was a `join` that replaced one. Only a replica's is spared the wait now: `TestARestoredLedgerAnswersNoRevocationOfAnotherNodeFromAMinority`.
