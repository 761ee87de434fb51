# A replica whose disk had died called no spare

**Found by** an independent tester (a model) of the core ledger.

**How it showed.** The data disk was unplugged, and the process stayed up, as it is built to. The spare still waited after seven minutes.

**Cause.** Only a replica that did not answer counted as dead.

**Fix.** So does one that reports a problem, applies nothing, and is of no use to the leader, for five minutes. One that is catching up, shut out, or only cut off from the leader does not.

**Cost.** A replica whose disk stays full for five minutes is replaced too.

**Test.** `TestASpareReplacesAReplicaWhoseDiskIsDead`.
