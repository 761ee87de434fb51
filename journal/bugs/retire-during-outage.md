# While two verifiers are off, `retire` removes others that a region needs

**Found by** an independent tester (a model) of the operator's tools. **Open.** No fix has been tried.

**How it shows.** Two of five are stopped for a minute, and two more are retired with no `--force`. When the first return, every ask gets `no_coverage`.

**Cause.** The guard counts only regions that are newly unsurrounded among the verifiers in service. A removal should also be weighed against the listed fleet.

**Test.** `lab/known/retire-during-outage.sh` is expected to fail.
