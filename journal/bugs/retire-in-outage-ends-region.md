# Retiring a verifier while another was down ended a region for good

**Found by** a tester of the core (a model), on a cluster.

**How it showed.** The command went ahead, and the region confirmed nobody once the other verifier was back. The region was still surrounded and had a verifier inside, but every proof would have rested on one verifier, so every ask got `no_coverage`.

**Cause.** The present share was already nothing, and the look at the time after the outage weighed no shares. Nor did the guards of removals and of a verifier's new key.

**Fix.** All of them weigh shares, and refuse a drop to nothing.

**Test.** `TestNoDrainInAnOutageLeavesARegionConfirmingNobody`.
