# A verifier that was revoked during a roll kept its wave drained

**Found by** a tester of the core (a model), on a cluster.

**Cause.** The service refuses a whole request for one name that it does not know.

**Fix.** The roll halves such a request, and skips the names that are gone.

**Test.** `TestAWaveIsUndrainedThoughOneOfItWasRemoved`.
