# An export made no progress on a slow link

**Found by** an independent tester (a model) of the clients.

**How it showed.** At 1 Mbit/s every run ended after 31 s with no verdict in the file.

**Cause.** A call's 15 s covered its whole answer, even while that was arriving, and six pages share the link.

**Fix.** The time starts again whenever more of the answer comes.

**Cost.** An answer that trickles is ended only by the caller's context.

**Test.** `TestAnAnswerIsWaitedForOnlyWhileItKeepsComing`.
