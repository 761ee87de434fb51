# A new leader joined two logs in one backup

**Ended** in release 0.8.0, when [the proof was deleted](../committed-is-final.md). Within an epoch no log parts from what has been shipped. The test is `TestTheBackupHasOneVerdictForAChallengeWhoseReplyWasLost`. The rest describes release 0.7.0.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A proof gave up entries that a cut-off leader had shipped. After a later recovery, every verdict since had other claims.

**Cause.** The log was compared with the backup once in an epoch, and a proof keeps the epoch.

**Fix.** Each writer compares before it ships. If the logs have parted within the epoch that holds the archive, the leader begins a new turn of the claim, and so a new backup.

**Wrong guess.** To stop the backup and ask for `take-archive`. A recovery then still had the entries that were given up.

**What is left.** So has a recovery before the new backup is whole, as `TestKnownNoRecoveryHasWhatAProofGaveUp` shows.
To delete the old pieces first would be worse: a merged piece also holds returned verdicts, and it is their only copy outside the replicas.

**Test.** `TestANewLeaderInTheSameEpochDoesNotGoOnWithABackupOfAnotherLog`.
