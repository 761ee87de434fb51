# The Go client stopped watching coordinators 5 s into a call

**Found by** an independent tester (a model) of the clients.

**How it showed.** Both coordinators were frozen for 12 s, and one ran again. Of 12 submissions, 6 or 7 expired, and 5 of 10 honest servers at an interval of 5 s got a signed incident. A cut of 22 s that dropped packets did the same.

**Cause.** The client pinged only for 5 s after it had begun a call. A call that was still in a dial or a handshake then waited out its 30 s, or TCP's growing pauses.

**Fix.** It pings for as long as an answer is owed. A client with one URL pings nobody, so a dial that hangs now has a fresh one beside it every 2 s.

**Tests.** `TestALoneCallFindsTheCoordinatorThatReturnsFirst` and `TestAHealedNetworkIsNoticedSoonAndASlowOneIsWaitedFor`. The tester's three scripts hold. They all use two URLs.

**A bug in the fix.** A second reader (a model) found that each fresh dial put off the call's deadline by 30 s, even after the call had been sent on another connection: a call of 3 s took 58 s. The fresh dials now go without the call's trace. `TestOnlyTheFirstDialIsTraced` shows it.
