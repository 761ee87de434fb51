# An erased place returned to the log through `previous`

**Found by** an independent tester (a model) of the clients, on a cluster.

**How it showed.** A subject was erased, and signed in again. The tenant had stored their last token, as the manual says. The new verdict's `travel.from` had the erased verdict's challenge, time and exact position.

**Cause.** An ask checked only the token's signature.

**Fix.** An erasure also leaves an entry in every coordinator's catalog for a day, which is longer than any origin counts. An ask whose previous verdict it covers has no origin.

**Cost.** A hash and a look-up in each ask that has a previous verdict.

**What is left.** A challenge that was asked for before the erasure still has its origin, so stop checking a subject 30 s before, as the manual says. A restore that loses the erasure applies it again without that entry, and a tenant's erasures beyond 100,000 in a day get none. The manual tells tenants to empty their store too.

**Test.** `TestAnErasedVerdictIsNoOriginOfTravel`.
