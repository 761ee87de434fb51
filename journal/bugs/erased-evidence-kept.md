# The evidence against an erased server was kept for good

**Found by** an independent reviewer (a model) of the fixes to watched servers, by reading. No release had it.

**How it showed.** No command showed it. The tenant's stored progress kept the server's memory, with no name, but with its nearest verifiers and hashes of its commitments.

**Cause.** [A removed server's evidence](removed-evidence.md) no longer went after a day, and an erasure did not touch it.

**Fix.** The end of each day drops the memories of erased servers, also for a tenant that has no others.

**Cost.** Up to 32 reads a day for a tenant with removed servers.

**Test.** `TestTheEvidenceAgainstAnErasedServerIsNotKept`.
