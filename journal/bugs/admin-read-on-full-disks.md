# An admin's read hangs while the ledger cannot save

**Found by** an independent tester (a model) of keys and their guards.

**How it shows.** On full disks, an admin's first read of a tenant in an hour gets no answer. Two such reads hold up the operator's others.

**Cause.** The entry that tells the tenant of the read is saved before the request's time limit starts, and within a turn that all operators share.

**Fix.** The entry is saved before the request takes a turn, and has a request's time limit. The read then gets retry-later.

**Cost.** None. The read is still not served while the entry cannot be saved, since the tenant must be told of it. The tenant's own keys go on reading.

**Test.** `TestAnAdminsReadIsAnsweredOnFullDisks`.
