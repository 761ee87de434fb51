# Each new leader began the backup's pause again

**Found by** an independent tester (a model), on a cluster.

**How it showed.** All replicas restarted, and 25 s later the leader did. A verdict that was 47 s old was in no backup. Under an object lock the pause was 15 minutes.

**Cause.** A new epoch waits for the archive's holder to stand still, in case it is a clone. The start of that wait was in the leader's memory.

**Fix.** The ledger records when it first saw that holder. A running ledger's backup now shows a clone up too, so under a lock the wait is one minute if the holder says that its backup was up to date.

**Cost.** One write to the catalog in each epoch.

**Test.** `TestNoChangeOfLeaderProlongsThePauseAfterARestartOfAll` and `TestThePauseAfterARestartIsShortInABucketThatKeepsEveryVersion`.

**Wrong guesses.** That the epoch's age would do. After an outage of the bucket a clone could then take over before the real ledger had written.
