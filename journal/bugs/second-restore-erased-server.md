# An erased watched server returned with a second restore

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A restore lost a server's enrolments, the tenant erased the server, and a newer backup was restored with every list. The enrolments were back, while `audit erasure` said that the data was gone.

**Cause.** The erasure of enrolments was listed only if the catalog knew the subject as a server.

**Fix.** On a ledger that has been restored or forced, every erasure that covers the lost history lists it.

**Cost.** Such a ledger lists each erasure twice, and the next restore makes one more transaction for each that it had lost.

**Test.** `TestAnErasureReachesAServerThatOnlyALostHistoryHas`. The tester's script holds.
