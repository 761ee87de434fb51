# While two verifiers are off, `retire` removes others that a region needs

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** Two of five are stopped for a minute, and two more are retired with no `--force`. When the first return, every ask gets `no_coverage`.

**Cause.** The guard counted only regions that were newly unsurrounded among the verifiers in service.

**Fix.** Every stop is also weighed as if the verifiers that are down were back. One that is down can still be retired itself, or a dead machine could never be.

**Cost.** While a region is short of verifiers, `status NAME` and `drain` also refuse those that it will need again.

**Test.** `TestAnOutageLeavesTheOtherVerifiersGuarded` in `internal/node`.
