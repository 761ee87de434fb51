# Coordinators that had been cut off vouched for a rollback

**Found by** an independent tester (a model) of clients' records, on a cluster.

**How it showed.** c1 is cut off, c3 is added, and then c2 is cut off too. c3 returns verdicts and dies, and every replica is put back. c1 then hears the replicas and c2, but no verifier, and serves a log without those verdicts.

**Cause.** After an absence, the marks of all other coordinators were enough, even of those that were absent too. But a coordinator that has been cut off takes "all" from an old catalog.

**Fix.** The other coordinators' marks are enough only if one of them is not absent. Otherwise half of the verifiers must answer too. Absent coordinators are asked again, so one that finds a witness frees the rest.
With every known coordinator's marks in hand, it does not wait 2 s for the other verifiers.

**Not built.** To take the list from the ledger that has come back. That fails if the rollback goes to before c3 was added.

**Cost.** Every coordinator is absent in an outage of the ledger, so each then calls the verifiers' roll three times before it serves. While most verifiers are dead, and there are several coordinators, an outage lasts 3 s longer,
and a restart of most replicas serves nobody until half of the verifiers are back or a coordinator is started with `--without-witness`.

**Test.** `TestCoordinatorsThatWereAllAbsentNeedAQuorumOfTheVerifiers`.
