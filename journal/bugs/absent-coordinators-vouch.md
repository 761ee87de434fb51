# Coordinators that had been cut off vouched for a rollback

**Open.** No fix was tried in code, for lack of time to test one.

**Found by** an independent tester (a model) of clients' records, on a cluster.

**How it shows.** c1 is cut off, c3 is added, and then c2 is cut off too. c3 returns verdicts and dies, and every replica is put back. c1 then hears the replicas and c2, but no verifier, and serves a log without those verdicts.

**Cause.** After an absence, the marks of all other coordinators are enough, even of those that were absent too. But a coordinator that has been cut off takes "all" from an old catalog.

**Cures on paper.**

- Take the list from the ledger that has come back. That fails if the rollback goes to before c3 was added.
- Count only a coordinator that was not absent, and otherwise need half of the verifiers. That is sound. But every coordinator is absent in an outage of the ledger, so each outage would last 2 s longer while any verifier is dead, and a restart of most replicas would serve nobody while most are.

**Test.** `TestKnownCoordinatorsThatWereAllAbsentVouchForEachOther` is expected to fail.
