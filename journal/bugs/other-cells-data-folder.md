# A follower's brief start on another cell's data stopped its own cell

**Found by** an independent tester (a model), on two cells.

**How it showed.** A follower ran for seconds on the folder of a cell that had been forced. With its own folder back, its cell had no leader.

**Cause.** It had noted the other ledger's later history beside its credentials, and told its peers and coordinators of it.

**Fix.** The list of erasures in the credentials folder names its ledger. A replica that starts on another ledger's data takes no part, notes nothing, and says why.

**Cost.** A replica that has never run has no such list, and is not guarded.

**Test.** `TestAReplicaRefusesAnotherLedgersDataFolder`.
