# An admin's read hangs while the ledger cannot save

**Found by** an independent tester (a model) of keys and their guards.

**How it shows.** On full disks, an admin's first read of a tenant in an hour gets no answer. Two such reads hold up the operator's others.

**Cause.** The entry that tells the tenant of the read is saved before the request's time limit starts, and within a turn that all operators share.

**Fix.** That entry may use a full disk's reserve, so the read is served. It is also saved before the request takes a turn, and has a request's time limit. So a read gets retry-later, and holds up no other, if the ledger can save nothing at all, as with under 32 MiB free.

**Cost.** A few hundred bytes of the reserve an hour, for each key and tenant.

**Wrong guesses.** That the time limit was enough. The tester's case wants the read served, as reads are promised on full disks.

**Tests.** `TestFullDisksTakeTheEntryThatAnOperatorsReadNeeds` and `TestAnAdminsReadIsAnsweredOnFullDisks`.
