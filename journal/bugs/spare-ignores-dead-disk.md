# A replica whose disk had died called no spare

**Found by** an independent tester (a model) of the core ledger.

**How it showed.** The data disk was unplugged, and the process stayed up, as it is built to. The spare still waited after seven minutes.

**Cause.** Only a replica that did not answer counted as dead.

**Fix.** So does one that has said for five minutes that it cannot open its folders or recover. One that is catching up, shut out, or only cut off from the leader does not.

**Wrong guess.** At first any problem counted. A tester (a model) cut only the leader's connections to a healthy replica, which was then revoked.

**What is left.** A disk that hung, and gave no error, called no spare. [That is fixed too](hanging-disk-calls-no-spare.md).

**Test.** `TestASpareReplacesAReplicaWhoseDiskIsDead`.
