# The recovery key was useless at the quota of API keys

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** `api-keys recover` got `too_large`.

**Cause.** Its key counted like any other.

**Fix.** It is exempt.

**Cost.** None.

**Test.** `TestAnExemptChangePassesAQuota`.
