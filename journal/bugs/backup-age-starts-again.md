# The backup's age fell at a change of leader

**Found by** an independent tester (a model), on a cluster.

**How it showed.** With the bucket down, the age fell from 41 s to 5 s when the leader restarted.

**Cause.** A new leader that could not list the archive counted from its own election.

**Fix.** Once the backup is 6 s behind, the leader records since when, and clears that when it has caught up. An age that is not known is reported as 11 s or more, which the alert takes for late.

**Cost.** Two writes to the catalog in each outage. The gauge shows 11 s for a moment after an election.

**Test.** `TestTheBackupsAgeOutlastsItsLeader`.

**Wrong guesses.** That the reach could be recorded at each round. Each change to the catalog is kept for ever.
