# The Go client could take a stalled answer for a whole one

**Found by** `TestAnAnswerIsWaitedForOnlyWhileItKeepsComing`, which failed in 2 of 19 runs on crowded cores.

**How it showed.** A call whose answer had stalled after one byte returned that byte, and no error.

**Cause.** At its deadline the client closes TLS before the socket. A server that then ends its answer can get the last chunk in between. This was not seen with a coordinator.

**Fix.** An end that is read after the call has hung up is that call's error.

**Cost.** An answer that ends just as its call does is lost too.

**Test.** `TestAnAnswerThatEndsAfterItsCallIsNotTakenForWhole`.
