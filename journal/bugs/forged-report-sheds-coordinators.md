# A forged report made a tenant's client avoid its coordinators

**Found by** an independent tester (a model), by reading. It was in no release.

**How it showed.** Until `upgrade finish`, a submission with any report of the status "unchecked" was answered `unavailable`, whoever had signed it. A client takes that for the
coordinator's fault: it avoids that one, spends a retry and tries the next. So one bettor could have every coordinator avoided, and empty the budget of retries that others need.

**Cause.** The coordinator that issued the challenge may hear of cluster version 4 before the one that judges it, which therefore said retry-later.

**Fix.** It asks the ledger for the version. If that is still 3, no pass allowed the report, and it has a bad signature.

**Test.** `TestCarryingBeginsWithClusterVersion4`.
