# An admin's read hangs while the ledger cannot save

**Open.**

**Found by** an independent tester (a model) of keys and their guards.

**How it shows.** On full disks, an admin's first read of a tenant in an hour gets no answer. Two such reads hold up the operator's others.

**Cause.** The entry that tells the tenant of the read is saved before the request's time limit starts, and within a turn that all operators share.

**Not yet tried.** Start the limit earlier, and let that entry use the disks' reserve.

**Test.** `TestKnownAnAdminsReadIsAnsweredOnFullDisks`, expected to fail.
