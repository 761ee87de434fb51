# A recovered cluster returned verdicts from one disk

**Found by** an independent tester (a model), on a cluster.

**How it showed.** After `recover`, with two of three replicas never started, 50 of 50 checks got verdicts.

**Cause.** The other replicas begin as learners, so the first was a quorum by itself.

**Fix.** The recovery leaves an entry in the catalog. While it is there, the leader saves no verdict unless a quorum of the voters is a majority of all members. The leader then deletes it, so that later learners hold nothing up.

**Cost.** Checks wait until two of three, or four of five, have copied the ledger. Three voters of five would commit on two disks. An operator can remove replicas that will not start. A plain `restore` still makes a ledger of one replica, as it says.

**Test.** `TestARecoveredLedgerSavesOnlyOnAMajorityOfItsPlan`.
