# After lists were appended to a replica's, it passed for theirs in every later restore

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The lists of two replicas were appended to the third's, as the runbook says. Later a subject was erased while that one was down. A restore with its list alone exited with 0, and the subject was back.

**Cause.** A replica kept the appended names when it wrote its list again, and a restore takes those names for the lists that it has.

**Fix.** A replica writes only its own name. It keeps all the entries.

**Test.** `TestAListThatWasAppendedToStandsOnlyForItsOwnReplica`, and the tester's script on a cluster.
